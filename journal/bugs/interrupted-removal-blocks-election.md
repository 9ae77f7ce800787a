# A member that crashed while Patroni deleted its directory never started again

- State: fixed
- Found by: an independent model tester of the fixes
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

A standby lost power at the start of a clone. `run-patroni` then failed at each start, and the next election waited for it.

## Cause

Patroni deletes the directory in place, in the file system's order. The remainder was trusted if it still had its control file.

## Fix

Each removal first deletes the control file, and syncs its directory. The remainder is then damaged, and the member clones.
