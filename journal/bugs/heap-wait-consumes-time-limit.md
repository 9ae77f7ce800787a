# A wait for a worker's heap used up the time limit

- State: fixed
- Found by: an independent model tester
- Test: `WorkerFailureTest.countsNoTimeOfOutageOrSilentWorkerOrWaitingTask`

## Symptom

A task was leased to a free thread, and waited for the heap that another campaign's task used. Its campaign ended as inconclusive,
with 0 runs.

## Cause

The ledger took a lease for execution.

## Fix

A worker reports a task's time only from its first step, which follows the wait for the heap and the download of the jars. See
[downtime-consumes-time-limit](downtime-consumes-time-limit.md).
