# A node that was restored with its trace from a live backup repeated an incarnation

- State: fixed
- Found by: an independent model tester
- Test: `TraceFileTest.advancesIncarnationAfterLiveBackup`, `ClockIncarnationTest.acceptsARolledBackDisk`

## Symptom

The backup copied the storage before the trace. After the restore, `validate` refused the node's earlier and later files together.

## Cause

`Incarnation.countStart` took a trace that is newer than the storage for a current one, and continued its count.

## Fix

Every start on a lost, copied or differing disk takes its number from the clock. `validate` keeps the origin `rolled_back` across that jump.
Without this second change, a correct rollback was inconclusive. Five cases of `TraceRecorderTest` expected the continued count, which was the bug.
