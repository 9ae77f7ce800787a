# A store member with a truncated log segment never started

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

After the restore of an interrupted copy, `run-patroni` exited with 2 at every start.

## Cause

`pg_waldump` reports a short read with an error that `check-data-directory` did not count as a missing record.

## Fix

A segment of the wrong size counts as missing.
