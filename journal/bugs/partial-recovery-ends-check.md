# `check` gave up although one worker had recovered

- State: fixed
- Found by: a code review
- Test: `WorkerTimeoutTest.expiresOnlyOnceEachRetryingWorkerHasFailedAgain`, `WorkerFailureTest.reportsOldestFaultOfWorkersThatHoldTasks`

## Symptom

After `--contact-timeout`, a fault of one worker ended `check` while another executed a task.

## Cause

The status counted faults without their workers.

## Fix

`check` waits while a worker that holds a task has had no fault since the timeout.
