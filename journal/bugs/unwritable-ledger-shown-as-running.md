# While the ledger could not commit, `check` waited for ever

- State: fixed
- Found by: an independent model tester
- Test: `LedgerTest.countsNoWorkerWhileNoCycleCommits`

## Symptom

With a full SQLite disk and no worker, the page said "running", and `--contact-timeout` never passed.

## Cause

Only a committed cycle expires workers, and reads trusted their rows.

## Fix

A build without a committed cycle for 15 s has no worker in contact. The page says "stalled", and `check` exits with 3.
