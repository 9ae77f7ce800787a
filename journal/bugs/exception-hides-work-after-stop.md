# An exception hides the work that preceded it after a stop

- State: fixed
- Found by: an independent model tester
- Test: `CompletedStopTest.reportsAMessageOfATaskThatThenThrows`

## Symptom

After a completed stop, a timer sent a message and then threw because its log was closed. The run passed despite `STOP_ENDS_WORK`.

## Cause

The report waited for the end of the task. The exception ended the process first, and a report needs a running process.

## Fix

`CompletedStop` keeps the first action, and reports it before an exception ends the process.
