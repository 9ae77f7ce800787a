# A node that is restored with its trace from a live backup repeats an incarnation

- State: open
- Found by: an independent model tester
- Test: `TraceFileTest.failsToAdvanceIncarnationAfterLiveBackupBecauseOfOpenBug`

## Symptom

The backup copied the storage before the trace. After the restore, `validate` refuses the node's earlier and later files together.

## Cause

`Incarnation.countStart` takes a trace that is newer than the storage for a current one, and continues its count.

## Fix

None yet. Every start whose disk was not retained could take its number from the clock.
