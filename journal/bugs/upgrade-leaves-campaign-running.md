# A campaign stayed "running" for ever after an upgrade

- State: fixed
- Found by: an independent model tester
- Test: `ReleaseLedgerTest.keepsTasksAndCancelsRunningCampaign`

## Symptom

No coordinator of its build was left, and neither retention nor `fleet prune` deleted it.

## Cause

Only the migration to schema version 3 cancelled running campaigns.

## Fix

The migration to version 5 cancels them too, and keeps their results. Between two builds of one schema version the old build may
return, so its campaign is shown as stalled until it is cancelled.
