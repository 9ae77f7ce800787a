# A forced start did nothing beside a member with a damaged directory

- State: fixed
- Found by: an independent model tester of the fixes
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

The script exited with 0, and no commit followed.

## Cause

That member waited for both others before it started Patroni, so it counted as absent.

## Fix

A directory with a damaged control file is moved aside at once. An earlier `postgres.damaged` is deleted only if the store can commit.
