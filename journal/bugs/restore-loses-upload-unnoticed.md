# A restore that loses an upload leaves a report that can never be downloaded

- State: fixed
- Found by: an independent model tester
- Test: `FleetTest.stopsCampaignWhoseLedgerHasLostUploadOfRunningTask`

## Symptom

A merge uploaded a file after the backup, and sent its result after the restore. The campaign finished, and each `check` got 404 for that file.

## Cause

An upload advances no revision, so the ledger saw no loss.

## Fix

A completion lists the uploads of its attempt. If the ledger lacks one, the campaign stops as `rolled-back`, and the same command starts it afresh.
