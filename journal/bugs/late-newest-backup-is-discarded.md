# A full restore discards the newest backup if that starts after the election

- State: fixed
- Found by: an independent model tester
- Test: `BackupTest.exportTakesTheNewestLogAndChangesNothing`

## Symptom

A and B were restored from older backups and trusted. They elected a leader before C started on the newest backup.
The group served without the writes that only C held. C stops if it knows them to be committed, and otherwise drops them.

## Cause

A and B are a trusted majority of the voters in their backups. No running node has the later writes or voter changes, or any sign of them.

## Fix

The trusted start is deleted. Running nodes no longer elect a backup: an export chooses the newest history offline, and a
[restore creates a new cluster](../restore.md).
