# A plain start of a learner during a full restore discards its newer backup

- State: fixed
- Found by: a code review
- Test: `BackupTest.exportTakesTheNewestLogAndChangesNothing`

## Symptom

A learner with the newest backup was trusted, and restarted without options before the election. The voters then elected a leader on their older backups.
The manual allows a plain start only after the first read.

## Cause

A learner campaigns and announces its log only in the process that was started as trusted.

## Fix

The trusted start is deleted. Running nodes no longer elect a backup: an export chooses the newest history offline, and a
[restore creates a new cluster](../restore.md).
