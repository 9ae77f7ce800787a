# A night's canary search does not give up its thread

- State: fixed
- Found by: an independent model tester
- Test: `CampaignTasksIT.aCanaryIsSearchedInSeveralTasks`

## Symptom

On a fleet with one thread, a check with a higher priority waited over 30 s for the canary of a time-limited campaign.

## Cause

Only the tasks of a series are preempted. The canary's search is one task, and has no partial result.

## Fix

The canary's search is a sequence of tasks with at most eight runs each. It costs a merge for each task, and the canary stays loaded.
