# The late result of a task with a failed run was a conflict

- State: fixed
- Found by: a code review
- Test: `WorkerFailureTest.mergesLateResultOfTaskThatSkippedStep`, `CampaignTasksIT.aLateResultOfAFailedTaskAddsItsFindings`

## Symptom

A run failed in a repetition, and then the lost worker returned with its verdict. A violation in it was dropped, and `fleet audit` exited with 3.

## Cause

The ledger compared the digests of two executions, although one had skipped a run.

## Fix

Such results are not compared, and a merge takes the findings of the late one. The run stays an `error`: it did end three JVMs,
and later tasks were planned from the merged result.
