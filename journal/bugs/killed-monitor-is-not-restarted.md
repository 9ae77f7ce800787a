# A killed monitor of a store member was never restarted

- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

Its standby stayed unconfirmed after a restart of PostgreSQL.

## Cause

`run-patroni` started the monitor once.

## Fix

It starts the monitor whenever none runs.
