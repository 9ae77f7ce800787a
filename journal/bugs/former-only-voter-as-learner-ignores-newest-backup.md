# A former only voter that the newest backup lists as a learner leads alone

- State: fixed
- Found by: an independent model tester
- Test: `BackupTest.exportTakesTheNewestLogAndChangesNothing`

## Symptom

A was backed up as the only voter, replaced by B and C, and added again as a learner. In a full restore, A answered with old data and acknowledged a write, which was lost once B and C had a leader.

## Cause

A trusted node announces its log only to its voters.

## Fix

The trusted start is deleted. Running nodes no longer elect a backup: an export chooses the newest history offline, and a
[restore creates a new cluster](../restore.md).
