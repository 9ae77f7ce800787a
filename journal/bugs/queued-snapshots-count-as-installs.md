# Different snapshots that queued up during a fault are reported as a stall under load

- State: fixed
- Found by: an independent model tester of [the fix for copies of one snapshot](copies-of-a-snapshot-count-as-installs.md)
- Test: `ProgressUnderLoadIT.differentSnapshotsQueuedDuringAFaultCountAsOneInstall`

## Symptom

A leader of jgroups-raft took 12 snapshots while its link to a follower was blocked. `settle_under_load` then reported that the follower did not catch up
"in 8 snapshot installs without faults". The node would have caught up.

## Cause

The transport delivered all those snapshots after the fault. `LoadCheck` merged only installs with equal indexes.

## Fix

All snapshots up to the index that was saved when the faults ended count as one install. The load causes only later ones, which count as before.
The script passes.
