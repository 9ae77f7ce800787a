# The ledger

## Problem

One piece of code must keep results for a `check` that finds most bugs within a few CPU seconds of JVM start, and for
1,000 workers on a store that fails over. No acknowledged result may be lost or counted twice.

## Prior work

FoundationDB's Joshua moves a run from "in progress" to "done" in one transaction; we do the same with a batch.
syzkaller's hub shares its corpus as deltas by sequence number; we use rounds, because sequence numbers are not
commit order. Fishtest shows that HTTP pull carries thousands of workers, but its write-behind cache would break our
promise. Patroni's documentation describes the cancelled synchronous commit below.

## What is stored

| Option | Verdict |
|---|---|
| A row for each run, result and signature | Not built. It needs sorted signature inserts to avoid deadlocks, and about 14 rows where a packed batch has one |
| A packed row for each batch, with the planned tasks in the queue | Not built. The tasks are a function of earlier results, so they would be stored twice |
| **A packed row for each batch; the queue holds only ranges of run ids** | Chosen. 3.46 million synthetic results took 923 MB; a small run early in a campaign takes 3.4 KB |

Signatures are inside the packed row, so they commit with their result. The price is that SQL cannot query a
result, and that a new coordinator must read a campaign's results to rebuild its planner.

A finished row never changes. The first design let a real result replace an error at any time. But later rounds
are planned from the error, which has no signatures, so two coordinators would then plan different runs. Now an
error is discarded twice before it is stored, and is final after that. One process can do better, having no rival
planner: on resume it executes the error again, and drops the rounds from `round + lag` in the same transaction.

## Start-up cost

Thread CPU time after 1,500 runs of the default campaign, three JVMs, on a loaded machine:

| Step | CPU |
|---|---|
| Hash the checker's jars | 14, 17, 19 ms |
| Load SQLite, create the tables | 231, 242, 244 ms |
| First use of the Jackson codec | 233, 247, 257 ms |
| Each run: encode, then store | 91 to 106 µs, then 34 to 39 µs |

Half a second is too much beside a first finding after a few seconds, and protects nothing: such a campaign is
cheaper to repeat than to resume. So the ledger opens at the first round that closes after five seconds, and then
commits once a second. A shorter campaign loads six small classes of the ledger and the fleet, and none of SQLite,
PostgreSQL, Jetty or the HTTP client (`-Xlog:class+load`). A directory that holds an interrupted campaign pays at once.

JDBI and Flyway were planned and not used; their cost was not measured. About 25 statements and one list of
migrations need two small classes over JDBC, and any library would have added to the half second.

## SQLite's native library

One campaign printed a stack trace while it opened its ledger, and then passed. sqlite-jdbc extracts its library into the
temporary directory, and first deletes every copy there that has no lock file. An exiting JVM deletes its lock file and then
its copy, so the starting one can lose that race, and logs `NoSuchFileException`. With 24 JVMs at a time on four cores, 11 of
518 did. The original message was not captured, so this is the likely cause, not a proven one.

Silencing the driver's logger would also hide why a library failed to load. Each process now extracts into its own directory
and deletes it once the library is loaded: 0 of 600, and a killed process no longer leaves a copy behind.

## Traps in PostgreSQL

- **A row that no standby has.** A cancelled wait for the standby leaves a committed, visible row, and a retry that only
  reads would acknowledge it. Duplicates therefore write, closed rounds are read in a transaction that writes, and a commit
  with a warning has failed. `StoreFaultCheck` stalls replication and cancels the wait.
- **Deadlocks.** Every transaction locks batches in one order. `LedgerTest` completes shuffled batches from six threads.
- **Unsafe defaults.** Durability settings are checked on each new connection, not at start, so a new primary is covered.
- **A paused coordinator holds row locks.** `idle_in_transaction_session_timeout` does not cover a client that stops
  within a batch of statements. Each coordinator instead ends sessions that have waited for their client for 3 s.
- **Clocks.** Leases use the database's clock, and one that starts in the future counts as expired. Time limits first used
  that clock too, so a jump of an hour would have ended a night. They now use monotonic clocks.
