# A straggler's worker blocked the retry of its task

- State: fixed
- Found by: an independent model tester
- Test: `StalledTasksTest.leasesNoTaskToWorkerThatHoldsItsEarlierAttempt` and `cancelsOverdueAttemptWhoseWorkerMustRetryTask`

## Symptom

A straggler was repeated, and the repetition was lost or stalled too. The task could then wait for the first attempt's `--run-timeout`, in two ways:

- If the first worker had a free thread, it got the next lease, although another worker was idle.
- After the time limit, a hanging first attempt kept its thread. In a fleet of two, the retry needs that worker.

## Cause

A worker does not start a task that it already has. So its next request released the lease, and the same cycle granted it to that worker again.
And only the current attempt was checked for being overdue.

## Fix

A worker gets no lease of a task that it holds. An earlier attempt that is overdue is cancelled; the later one repeats all its runs.
