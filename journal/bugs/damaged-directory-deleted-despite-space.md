# `postgres.damaged` was deleted although the clone fitted

- State: fixed
- Found by: an independent model tester of the fixes
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

With 504 MB free for 387 MB, the directory was deleted in the middle of the clone. No commit was lost.

## Cause

The [comparison](failed-rewind-fills-disk.md) omitted the space that the clone already used.

## Fix

It adds the size of `postgres.new`.
