# The manual's copy of a SQLite ledger of 0.1.0 to 0.3.0 lacks its last campaigns

- State: fixed
- Found by: an independent model tester
- Test: `LedgerImportTest`, `ManualProceduresIT`

## Symptom

An import of the files that the manual named exited with 0, and lacked the last campaigns.

## Cause

Those releases leave commits in `ledger.db-wal`, even after a clean stop. The manual did not name that file.

## Fix

The manual copies `ledger.db*`. An import refuses a file that fails SQLite's integrity check or has no tables.
If the header says that a write-ahead log was in use and none exists, `fleet init` and `coordinator` refuse the file. A first version only warned, and still exited with 0.
A complete file that a SQLite tool has closed looks the same, so its operator must create an empty `ledger.db-wal`. Releases 0.1.0 to 0.3.0 themselves always leave that file.
