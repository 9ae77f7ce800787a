# A leader whose disk blocks keeps leading, so no backup can be taken

- State: fixed
- Found by: an independent model tester
- Test: `StalledLeaderTest.successorServesBackupThatBlockedLeaderCannot`

## Symptom

Every sync of the leader blocked. The followers committed small writes, and the node kept leading. `cluster backup` failed after 90 s.

## Cause

The leader noticed a blocked disk only once twice `maxBacklogBytes` was unsynced, or when a peer needed a read. Nothing watched the snapshot executor.

## Fix

[One rule](../stalled-leaders.md) watches all three executors.
