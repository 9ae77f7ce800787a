# Work that continues after a completed stop passes

- State: fixed
- Found by: [a study of public reports](../declared-promises.md)
- Test: `DeclaredPromisesIT.reportsOnlyTheMutant`

## Symptom

`check-examples/timers-survive-stop` passed every run.

## Cause

The process exited as soon as its stop completed, and its tasks were dropped.

## Fix

With `STOP_ENDS_WORK`, the process usually lingers. A write, a message or a call of the state machine is then `active-after-stop`.
