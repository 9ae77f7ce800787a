# A library that never opens an online backup passes

- State: fixed
- Found by: an independent model tester
- Test: `BackupRestoreIT.reportsOnlyTheMutant`, with `check-examples/backup-never-opens`

## Symptom

No step reported a leader that left every request for a backup unanswered. Exports covered the restore rules, so the report showed no gap.

## Cause

Any one request may be refused, and no check repeated it.

## Fix

`check_steady_state` repeats the request until a backup opens. The coverage table has a row for it, `requested-backup`.
