# A scripted progress check ran without its capability

- State: fixed
- Found by: an independent tester
- Test: `LivenessCheckTest.scriptedSteadyStateCheckNeedsItsCapability`

## Symptom

`check_steady_state` in a script reported `no-progress` for a target that does not declare `STEADY_STATE`.

## Cause

Only the generator read the capability.

## Fix

The scripted step is incomplete for such a target, as `change_learners` is without `LEARNERS`.
