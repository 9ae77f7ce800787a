# One worker fault hung every coordinator

- State: fixed
- Found by: an independent model tester
- Test: `WorkerFailureTest.servesOtherCampaignWhileOnlyFaultyWorkerIsFreeForSeries`

## Symptom

A campaign with only `--time-limit` ran on two workers, and one of them had a fault. Every coordinator then stopped answering, again
after a restart, and all campaigns stopped. Three faults did it: a lost temporary directory, a store that was down for 190 s during
the download of a merge's input, and a `-D` option of the submitter that the workers lacked.

## Cause

`LeaseAllocator.leaseTasks` created the next task of the series, and only then looked for a worker. If only faulty workers were free
while a healthy one was busy, it found none and created the next task, without end. The worker timed out, and hung the next coordinator.

## Fix

The allocator lists the suitable workers first, and drops a campaign that has none, so every iteration makes progress.
A coordinator whose cycle lasts for 60 s exits (`CycleWatchdogTest`). A campaign's `-D` options are no fault any more:
workers [start a JVM with them](../fleet-robustness.md#a-jvm-for-each-set-of-options).
