# A workload's last operation in a run was not checked

- State: fixed
- Found by: a model's review of the code
- Test: `DurableWorkloadIT.reportsDivergenceInLastEventOfRun`

## Symptom

A state that diverged at the final write of a run passed.

## Cause

The comparison was an event of its own, and the run ended before that event.

## Fix

`ReplayCheck` keeps the pending comparisons, and makes them after the last step too.
