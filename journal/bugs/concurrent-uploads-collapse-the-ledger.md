# Hundreds of workers that upload findings at once stop the whole fleet

- State: fixed
- Found by: a benchmark
- Test: `LedgerTest.storesConcurrentUploadsInFewTransactions`

## Symptom

496 workers [checked a library with 5,200 bugs](../where-the-time-goes.md#thousands-of-findings). After 284 s they had shrunk about 20 findings.
An upload took 106 s at the median, 194 attempts failed, and `fleet cancel` timed out. Heartbeats were answered in time.

## Cause

An upload took two transactions, and all transactions but the scheduler's shared one permit of a replicated ledger. So 300 uploads waited for longer than
their clients' timeout of 3.2 s. Each client then sent its upload again, while the abandoned one kept its turn for up to 10 s.

## Fix

`GroupCommit` stores all waiting uploads, up to 2 MiB, in one transaction. Any other request waits for at most one such transaction.
A client downloads the files of findings and the list of runs in pages of megabytes, since each request also costs a transaction.
