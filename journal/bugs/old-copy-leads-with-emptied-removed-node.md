# An old copy forms a second group with a removed node that was emptied

- State: open
- Found by: an independent model tester
- Test: `known-bugs/old-copy-leads-with-emptied-removed-node/repro`

## Symptom

The voters changed from A,B to B,C,D, and A was emptied and kept running. B returned unannounced on a copy from before the change,
and reached only A. They elected B, which acknowledged a write that was later lost.

## Cause

Both voters of the old set had rolled back. A removed node is never confirmed again, so it counts as rolled back for ever.

## Fix

None exists while a group recovers from a restart with an empty disk. A and B have exactly the disks of a pair that never changed,
and of which A lost its disk. An attempt required two voters that are not lost in a pair. It prevented this election, but a pair
then never recovered from one empty disk (`RollbackTest.restartOfAllRecoversWithOneLostDisk`). Nor would it end the kind: of three former voters, one that was down
at its removal, an emptied one and an old copy are a larger quorum.

`StartMode.RESTORED` on the copy prevents it, and so does stopping removed nodes.
