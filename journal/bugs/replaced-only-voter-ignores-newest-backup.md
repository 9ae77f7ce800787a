# In a full restore, a former only voter that was removed leads alone

- State: fixed
- Found by: an independent model tester
- Test: `BackupTest.exportTakesTheNewestLogAndChangesNothing`

## Symptom

The voters changed from A to B and C. A was trusted on a backup from before that, while B ran on a newer one. A led alone, without the newer writes.
A and B did the same after a change from A, B and C to C, D and E (reported as two-replaced-voters-outvote-newest-backup).

## Cause

Neither node has the other among its voters, so they exchange no message, and A needs no vote.

## Fix

The trusted start is deleted. Running nodes no longer elect a backup: an export chooses the newest history offline, and a
[restore creates a new cluster](../restore.md).
