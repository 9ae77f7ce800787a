# No coordinator started after the restore of a dump of 0.2.0

- State: fixed
- Found by: an independent model tester
- Test: `PostgresLedgerCheck`

## Symptom

After the manual's restore, each coordinator exited with `relation "specification" already exists`.

## Cause

`pg_restore --clean` drops only the objects in the dump, so the tables of later migrations stayed.

## Fix

The manual's restore drops every table of the ledger's user in the same transaction. `IF NOT EXISTS` in the migrations would have
kept stale rows.
