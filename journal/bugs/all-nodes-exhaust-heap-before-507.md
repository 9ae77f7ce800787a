# One client makes every node run out of heap at each start

- State: fixed
- Found by: an independent model tester
- Test: `MemoryLimitIT.refusesPutsWithoutSnapshotAndAfterRestart`

## Symptom

Sequential writes of 64 KiB ended all nodes with `OutOfMemoryError` before any 507, and again after each restart.

## Cause

The limit applied to the last snapshot, and the log was limited by constants and counts that ignored the heap.

## Fix

`MemoryLimits` derives every limit from the heap. A put is checked against the live size and key count before it is proposed;
a check at apply time would let replicas diverge. Pending writes are not added, which would give 507 on a nearly empty store.
The library's backlog limits them.

The apply executor waits for an unfinished snapshot before it asks for the next, so a slow snapshot cannot grow the log.
A heap under 2 GiB takes snapshots more often.
