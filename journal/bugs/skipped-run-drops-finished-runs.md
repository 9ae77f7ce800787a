# A repetition that skipped a run dropped the later runs of a lost worker

- State: fixed
- Found by: an independent model tester
- Test: `WorkerFailureTest.repeatsRunsOfLostWorkerAfterSkippedStep`, `WorkerFailureTest.repeatsRunsOfAttemptThatFailedAfterSkippedStep`

## Symptom

A partitioned worker finished 8 runs. After the time limit, run 5 exhausted the heap of the worker that repeated them.
The report lacked runs 6 and 7, one of which was a violation.

## Cause

A failed step reset the number of runs to repeat, on the assumption that no attempt had passed that step.

## Fix

The ledger keeps the bound of every attempt that did not end at the failed step. Such a repetition can outlast the time limit by
up to eight failed runs.

A run that fails in the repetition stays an `error` with its seed, even if the lost worker returns with its verdict, since a merge
has consumed the first result. The late result is a conflict, which the audit reports.
