# An executor passed a task's interrupt on to all later tasks

- State: fixed
- Found by: an independent model tester
- Test: `ExecutorTasksTest.interruptClosesChannelAndEndsWithItsTask`

## Symptom

After a task cancelled itself with `cancel(true)`, every channel call on its executor threw, and a correct library got
`no-progress`.

## Cause

The tasks of an executor share one thread, whose status was never cleared.

## Fix

The status is cleared before each task, as in `ThreadPoolExecutor`.
