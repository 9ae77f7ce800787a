# An export that refuses its directories may destroy the previous backup

- State: fixed
- Found by: an independent model tester
- Test: `BackupRestoreIT.reportsOnlyTheMutant`, with `check-examples/refused-export-deletes-previous-backup`

## Symptom

An export deleted the saved backup when it refused the directories of two clusters, and passed 12 of 12 runs.

## Cause

The file was checked after an injected fault and after a truncated stream. The disk of a refused export was discarded unread.

## Fix

The one method through which tools replace the file checks it after every call that fails.
