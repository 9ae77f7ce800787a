# Preparing the ledger for replication

A replicated ledger must be small, and each replica must compute the same tables. These steps need no consensus, and help every store.

| Problem | How we knew | Change |
|---|---|---|
| Statements read the database's clock | One transaction saw 33 values | `Transaction.getTimeMillis` reads it once. A replica can take it from the command |
| Unordered rows decided the order of outcomes | `reverse_unordered_selects` turned 1, 2, 3 into 3, 2, 1 | That query, the deletion with a `LIMIT` and the choice of a campaign to attach to have an order |
| Summaries stayed after their merge | By calculation, a merge check stored 9 MB | A summary is only in `waiting_outcome`, whose row the merge deletes. A finished task keeps its digest, its run count and its error count |
| Pruning read every artifact each minute, under the lock | 1,025 MiB in 278 to 432 ms, with nothing to delete | An index on the upload time, with which a probe took under 1 ms |
| Lists decoded every campaign | With 24,000 campaigns the page took 1.7 s, and `fleet list` 11 s | Pages of 100 |
| Workers deleted a campaign's jars | By calculation, 680 workers fetched 14 GB for one check of Ratis | A cache by hash, verified on each use |

Emptying the summary of a finished task after its merge would have been a smaller change, but PostgreSQL would then write each row twice.
Summaries that earlier releases stored are kept.

Large values are still rows. As files they would need storage that all coordinators share, which only a replicated store gives them.
With SQLite, a copy of `ledger.db` would also cease to be a whole backup.

A reader of `ledger.db` still blocks commits. A write-ahead log would end that, but that file alone would then not hold every commit.
