# A workload's own write is blamed on the stopped library

- State: fixed
- Found by: an independent model tester
- Test: `CompletedStopTest.acceptsAChangeOfTheWorkloadsFiles`

## Symptom

A timer that changed the workload's directory while the process outlived its stop was `active-after-stop`.

## Cause

The workload's files were exempt only during `closeState`. That runs at the exit, so until then a workload may flush in the background.

## Fix

The workload's files are always exempt. A library can reach them only by a call of the state machine, which is reported by itself.
