# A durable state that is proved wrong is answered "data unknown"

- State: fixed
- Found by: an independent model tester
- Test: `ReadBackBelowLogTest.divergedWorkloadHasIncorrectData`

## Symptom

A finding of `wrong-workload-state`, and its rows in a sweep, said "data unknown".

## Cause

The mismatch reaches the model as a failure, and no failure had a comparison.

## Fix

A failure of the kind `diverged` has incorrect data.
