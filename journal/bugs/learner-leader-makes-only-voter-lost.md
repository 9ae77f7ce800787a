# A trusted learner makes its restarted only voter lost

- State: fixed
- Found by: an independent model tester
- Test: `BackupTest.exportTakesTheNewestLogAndChangesNothing`

## Symptom

In a full restore, the only voter restarted without options before the election, against the manual. The cluster answered 503 until another trusted start of that voter. No data was lost.

## Cause

The learner leads, and sends a configuration of one voter that this unconfirmed voter lacks. That makes the voter lost.

## Fix

The trusted start is deleted. Running nodes no longer elect a backup: an export chooses the newest history offline, and a
[restore creates a new cluster](../restore.md).
