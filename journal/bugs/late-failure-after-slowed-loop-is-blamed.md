# A failure more than 5 s after a slowed loop was blamed

- State: fixed
- Found by: a model review of the known limits
- Test: `SlowLoopCheckTest.lateFailureThatASlowedLoopCausesIsInconclusive`

## Symptom

A library awaits a finite loop with a timeout, and reports the timeout 20 s later. Only the simulation's slowing caused it, but the run was a violation.

## Cause

`SlowLoopCheck` reviewed only a failure within 5 s of a slow slice.

## Fix

That window is gone. A failure after any slow loop gets the second execution, whose trials begin with the run's first slow loop.
