# A rollback after a lost disk is blamed for the promises of that disk

- State: fixed
- Found by: `check --runs 500000 --seed 60211` at commit e550ded5, in two runs
- Test: `ClockIncarnationTest.acceptsAVoteAfterTheEmptyDiskIsRolledBack`

## Symptom

The bundled library got `vote-for-stale-log`. A node had restarted on an empty disk, and then on an older copy from before that loss.

## Cause

A node that knows of a loss must abstain from what it may have promised. The model kept that duty across the rollback, which erases the knowledge.
Until runs could lose several disks, no node had both faults.

## Fix

A rollback ends that duty. The node's votes are judged by their outcome, as after any rollback.
