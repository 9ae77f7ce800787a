# `ApplicationName` in the URL let a paused coordinator stall the fleet

- State: fixed
- Found by: an independent model tester who compared the code with its dependencies' documents
- Test: `PostgresLedgerCheck.abortsSilentSessionOnlyOnceItBlocksAnother`

## Symptom

The paused coordinator kept the ledger's lock, and the other one answered 503.

## Cause

Stalled sessions were recognised by the default application name.

## Fix

A silent session of the ledger's role is aborted if it blocks another, whatever its name. PostgreSQL lets a role end only its own sessions, so coordinators must share a role.
