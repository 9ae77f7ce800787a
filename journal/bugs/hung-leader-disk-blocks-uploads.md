# A coordinator whose syncs hang keeps leading, blocks every upload, and reports itself healthy

- State: fixed
- Found by: an independent model tester
- Test: `ReplicatedDatabaseTest.leaderWithBlockedFileStoreIsNotReadyAndTransfersLeadership`, `StalledLeaderTest`

## Symptom

`fsync` blocked on the leader. No upload returned, and all three coordinators answered `/health` with 200.

## Cause

The leader synced its copy of a file on the request's thread, without a timeout. The followers committed the scheduler's cycles, so nothing noticed.

## Fix

The file store reports its oldest pending call to the library's [rule for stalls](../stalled-leaders.md), which also watches the log.
An upload waits for its local copy on another thread, and ends with the leadership. A replica is not ready while a call to its disk has taken 8 s.
