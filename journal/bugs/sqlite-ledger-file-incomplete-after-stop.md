# `ledger.db` lacked finished campaigns after an orderly stop

- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `LedgerFileTest.keepsEveryCommitInOneFile`, `PostgresLedgerCheck.restoresDump`

## Symptom

A copy of `ledger.db` opened as an empty ledger. A backup that was put in its place was corrupted by the leftover `ledger.db-wal`.

## Cause

The ledger used a write-ahead log, and the coordinator never closed it.

## Fix

The ledger uses a rollback journal with `synchronous = EXTRA`, which costs more syncs for each commit. A shutdown hook lets a running transaction end.
The hook alone would have missed a killed coordinator. The manual gives the steps for a backup and a restore.
