# If two executions of a task differ, the second one's findings are dropped

- State: fixed
- Found by: the project's own list of limits
- Test: `CampaignTasksIT.reportsFindingsOfSecondExecutionThatDiffers`, `LedgerTest.passesSecondExecutionAndCpuTimeToMerge`

## Symptom

The report named the task, but omitted a violation that only the second execution had.

## Cause

The outcome of a conflict had no summary.

## Fix

It carries the second execution's summary, whose findings the merge treats as those of a late result.
