# Workers with small heaps retried a task without end

- State: fixed
- Found by: a code review
- Test: `WorkerFailureTest.skipsStepThatRepeatedlyExhaustsHeapOfEveryWorker`

## Symptom

One run exhausted every heap, all below 1,000 MiB. The campaign never had a report.

## Cause

Such a fault used no attempt.

## Fix

Once every worker has had a fault, and after five retries, it uses attempts. The run becomes an `error` with its seed.
On a large fleet that takes long, since each worker tries first.
