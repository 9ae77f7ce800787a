# Retention deleted a failed campaign that 0.3.0 had reported

- State: fixed
- Found by: a code review
- Test: `ReleaseLedgerTest.keepsReportedCampaignWithoutOutcome`

## Symptom

After an upgrade, a coordinator deleted failed and rolled-back campaigns, although the manual says that it keeps them.

## Cause

Release 0.3.0 had started their retention period. The [earlier fix](failed-attach-deletes-migrated-campaign.md) changed no stored row.

## Fix

The migration to schema version 7 ends that period.
