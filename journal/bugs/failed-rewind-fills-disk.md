# `postgres.damaged` left no space for the clone

- State: fixed
- Found by: an independent model tester of the fixes
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

After a failed rewind on a disk that was over half full, each clone failed with `No space left on device`.

## Cause

A discarded directory was always kept. The fix of [interrupted rewinds](interrupted-rewind-blocks-election.md) extended that to a failed rewind,
whose directory Patroni had deleted before.

## Fix

While a member has no complete clone, `run-patroni` compares its free space with the size of the primary's tables and log.
If it is less, and the other two members can commit, it deletes `postgres.damaged`.
