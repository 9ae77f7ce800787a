# `fleet init --from` refuses a backup whose name ends in `.db`

- State: fixed
- Found by: an independent model tester
- Test: `FleetInitIT.choosesFormatOfSourceByContent`, `ReplicatedFleetIT`

## Symptom

The restore of `snapshot.db` failed with `SQLITE_NOTADB`, and `ledger.db.bak` was called no complete backup.

## Cause

The suffix chose the format.

## Fix

The first bytes choose it.
