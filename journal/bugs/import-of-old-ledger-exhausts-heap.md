# `fleet init --from` cannot import a night of 0.1.0 or 0.2.0

- State: fixed
- Found by: an independent model tester
- Test: `LedgerImportTest.writesResultsOfOldReleaseInBoundedTransactions`

## Symptom

A ledger with 100,000 results exhausted a heap of 1 GiB, or timed out with a larger one.

## Cause

The migration, which copies every result, ran as one replicated transaction.

## Fix

It runs on a temporary SQLite copy, whose rows then go to the replica in batches of 2 MiB. That copy needs disk space.
