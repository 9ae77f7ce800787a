# A worker's death near the time limit made a healthy run an error

- State: fixed
- Found by: an independent model tester
- Test: `LedgerTest.accountsForEveryStartedTaskAtTimeLimit`, `WorkerFailureTest.repeatsAfterTimeLimitOnlyRunsThatLostWorkerMayHaveMade`, `RunningTaskTest`

## Symptom

A repeated task was making progress, but became an error 75 s after the time limit.

## Cause

A repetition had to make all of its runs, but the 75 s applied to the whole task.

## Fix

The 75 s apply to one step. The worker then ends the JVM, and only that run is an error.

That alone was not enough. A task of 128 runs, each of about 13 s, had no verdict 850 s after a limit of 10 s. Simply stopping the
repetition would lose runs that a partitioned worker has finished.

So a slow task tells the ledger a bound on its runs, and keeps to it until a higher one is stored. A repetition may stop at that
bound. The bound doubles, so it costs few writes. Each run of a listed task costs one round trip between the worker's two JVMs.
