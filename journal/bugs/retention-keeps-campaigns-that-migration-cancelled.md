# Retention never deletes a campaign that an upgrade has cancelled

- State: fixed
- Found by: an independent model tester
- Test: `ReleaseLedgerTest.startsRetentionOfCampaignThatMigrationCancels`

## Symptom

Such a campaign and its jars stayed until `fleet prune`.

## Cause

Migrations set the state, but not `reported_at`.

## Fix

The migration to schema version 9 starts the retention period of every cancelled campaign that lacks one.
