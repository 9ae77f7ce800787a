# A failed run lost the other runs of its task

- State: fixed
- Found by: an independent model tester
- Test: `FleetTaskRunnerIT.aFailedRunCostsNoOtherRun`, `FleetTest.completesTaskWithoutStepThatEndsItsJvm`, `LedgerTest.retriesFailureOnOtherWorkerAndFinallyAlone`

## Symptom

One process reported 4 violations in 8 runs. A fleet reported one error and no finding, since one run of the task exhausted the
heap.

## Cause

After the third failure, one error replaced the whole task.

## Fix

The ledger stores the failed step with the task, and leases it again. The next attempt records that run as an error without
executing it, and makes the others. The task keeps its run count, so its earlier seeds do not change.

This costs one more attempt for each failed run, with a JVM to itself. So a task ends at its eighth failed run, and right after a
failed run once the search has ended. The ledger has schema version 5.
