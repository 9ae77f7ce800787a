# After a restore, a sweep lists damage that the cluster does not inject

- State: open
- Found by: a model review of [the fix for a new cluster](sweep-lists-damage-that-the-cluster-omits.md)
- Test: `SecondPassTest.restoredClusterAndRecoveryAloneDifferBecauseOfOpenBug`

## Symptom

Under `disk.model: corrupt`, a sweep of a scenario with a restore reports that recoveries of the correct library in the cluster differ from the recovery alone.
That adds runs, and leaves the verdict unchanged.

## Cause

A restored cluster damages no disk until it has had a leader. The sweep omits damage only while no entry is saved, and the restored entries count as saved.

## Fix

None was tried. A captured crash point would have to record the cluster's own condition, `Cluster.hasSavedEntries`.
