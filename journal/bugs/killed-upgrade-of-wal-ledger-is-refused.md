# A kill during the first start on a SQLite ledger of 0.3.0 prevented the next start

- State: fixed
- Found by: an independent model tester of operations
- Test: `SqliteFilesTest`

## Symptom

After a kill before one of three syncs, each start exited with "ledger.db-wal does not exist". Nothing was lost.

## Cause

SQLite applies and deletes the write-ahead log before it changes the journal mode in the header. That state looks like a copy that omits the log.

## Fix

The conversion applies the log, and then keeps the marker `ledger.db-wal-applied` until the header has changed. A ledger with that marker needs no log.

A release up to 0.3.0 also deletes the log when its own start fails, though not at a clean stop. No file tells that ledger from an incomplete copy.
It is still refused, and the message names the remedy: an empty `ledger.db-wal`.
