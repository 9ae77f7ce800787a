# A store member with a corrupt control file was never cloned

- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

Patroni asked for a reinitialization for ever.

## Cause

`pg_controldata` exits with 0 for a wrong checksum.

## Fix

`check-data-directory` tests the file's presence, size and checksum.
