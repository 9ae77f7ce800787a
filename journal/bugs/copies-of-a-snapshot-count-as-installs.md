# Queued copies of one snapshot are reported as a stall under load

- State: fixed
- Found by: generated runs of jgroups-raft under load, in 1 of 293
- Test: `ProgressUnderLoadIT.queuedCopiesOfOneSnapshotCountAsOneInstall`

## Symptom

`settle_under_load` reports that a node did not catch up in 8 snapshot installs. The node would have caught up.

## Cause

The leader sends its snapshot in each interval until it is acknowledged. After a fault, the transport delivers all those copies, and `LoadCheck` counted each as an install.

## Fix

An install counts only if its snapshot has another index than that node's previous one. A node that installs the same snapshot for ever still stalls by the timeout.
The run that showed the bug passes.
