# An old copy forms a second group with a removed node that was emptied

- State: limit
- Found by: an independent model tester
- Test: `SmallGroupTest.oldCopyAndEmptiedRemovedNodeElectNoLeader` for the pair, `UndetectableRollbackTest.oldCopyAndRemovedNodesLoseCommittedEntryBecauseOfOpenBug`

## Symptom

The voters changed from A,B to B,C,D, and A was emptied and kept running. B returned unannounced on a copy from before the change,
and reached only A. They elected B, which acknowledged a write that was later lost.

## Cause

Both voters of the old set had rolled back. A removed node is never confirmed again, so it counts as rolled back for ever.

## Fix

Fixed for a pair: a lost voter of two no longer votes, and no new pair is created.

No fix exists for three or more former voters. An old copy, an emptied removed node and one that missed its removal have exactly the disks
of a group that never changed and lost one disk. That group must restart unattended, so these do too. Stop removed nodes.
