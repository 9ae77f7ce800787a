# A worker that is lost near the time limit delays the verdict, or fails a run that it never started

- State: open
- Found by: an independent model tester of [the deadline of late tasks](late-fleet-tasks-miss-the-deadline.md)
- Test: `RunningTaskTest.reportsNoBoundOnFastRunsBecauseOfOpenBug`, `WorkerFailureTest.lostWorkerStopsClockAfterTimeLimitBecauseOfOpenBug`

## Symptom

- With `runs: 1000000`, runs of 0.2 s and `--time-limit 30s`, one of two workers was killed 2 s before the limit. In both trials the verdict was `error` instead of `inconclusive`.
  In the second, it named a good run that the lost worker had never started. The exit status is 3 either way.
- With workers paused 50 s and 95 s after the limit, the verdict came 126 s after it.

## Cause

While runs take under 1 s, `RunningTask` reports no bound on the runs that it has started. The next attempt must then make all 512 runs of the task, and the one in progress 90 s after the limit is an error.
By calculation, such a long task needs a run count above 90,000.

The deadlines use the campaign's clock, which stops while no worker executes one of its tasks, also after the limit.

## Fix

None was tried. A finite bound for fast runs would cost a write to the ledger whenever it changes. A clock that advances without a worker would turn an outage into errors.
