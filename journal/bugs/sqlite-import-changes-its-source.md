# `fleet init --from ledger.db` rewrites a source that has a write-ahead log

- State: fixed
- Found by: an independent model tester
- Test: `LedgerImportTest.importsCommitsAndChangesNoFileOfSource`

## Symptom

The import applied `ledger.db-wal` to its source, and deleted it. It also rolled back a journal.

## Cause

SQLite opened the source for writing.

## Fix

The import copies the files, compares them with the source again, and opens only the copy. It refuses a source that keeps changing, so its coordinator must be stopped.
