# A conflict during the last merge was dropped

- State: fixed
- Found by: a code review
- Test: `WorkerFailureTest.mergesConflictThatArrivesDuringLastMerge`

## Symptom

Two executions of a task differed, and the campaign could still pass.

## Cause

The verdict deleted the outcomes that had arrived after its merge began.

## Fix

A verdict is discarded if a conflict has arrived since, and another merge reads all of those outcomes.
