# Adapters that use a library in many ways

## The problem

Of 27 held-out upstream bugs, seven could not occur, because each adapter used its library in one way. The deciding case also
did not finish on the libraries with threads. All figures are single runs on JDK 25, and all causes are model-labelled.

## Choices are ordinary settings

A separate concept for an application's choices was not built. Library settings are already drawn from the seed, shrunk, stored
in findings and changed between starts. The first value of each new setting is the old behaviour, so stored findings keep their
meaning. The exceptions are `stream_snapshot_digest`, because R30 stops Ratis at 2 GiB otherwise, and `add_after_join`.

| Change | What it alone exposed |
|---|---|
| `SMALL_GROUPS` on Kafka | K23, in every run with one voter |
| Reads on jgroups-raft | J30 and J31 |
| `STEADY_STATE` on Ratis | R35 |
| `SHORT_READS` on SOFAJRaft | S26. It ended 27 of 260 runs and needs a network file system, so the capability was withdrawn |
| `stop_at_request_error` on Kafka | K20 ended 69 of 396 runs before, and 17 of about 420 after |

## False alarms that the new choices caused

| Alarm | Cause | Fix |
|---|---|---|
| A voter change of Ratis never commits | Ratis refuses one in which half of the voters are new | The adapter then adds one voter |
| A Ratis spare recovers wrong voters | It starts as a listener and lists only itself | That counts as no configuration |
| A static Kafka quorum has wrong snapshot voters | Its snapshots hold none | The adapter reports the static ones |
| A static Kafka quorum stalls under load | The check asked for a voter change. One such run filled a heap of 6 GB | Runs under load are dynamic |
| Kafka's recovery overflows a time index | The adapter's index of 4 KiB was full | 32 KiB |

`PROGRESS_UNDER_LOAD` on Ratis was withdrawn: one run in which a follower rejected every batch was stopped after three CPU minutes.
The work budget does not count the entries in a message.

A check of `verify-target` with one voter, and an install for each choice, were built and removed. They failed on K23 and on
jgroups-raft without its log cache, which are defects of the libraries and not of their adapters. Ratis 2.4.1 cannot install a
file of several chunks, so that check falls back to one chunk and reports `uncovered`.

## The deciding case

| Ratis, three profiles | Count |
|---|---|
| First crashes | 11,529 |
| Distinct disks among them | 2,942 |
| Recoveries alone for each distinct disk, in a sample of 30 | 3 to 65 |
| Cluster runs with a second crash, in that sample | 1 to 9 |

Skipping the repeated first crashes too was rejected: the peers differ between them, and the answer table has a row for each call.
Comparing outcomes by the search's coarse shape was rejected, because a sweep claims to be complete. The exact recovered state and
file list left `raft` only 3 second crashes in the cluster, so one random second crash for each disk audits the filter.
What remains on Ratis is mostly the attribution of each violating run, at about 0.4 s in a cold JVM.

On jgroups-raft two profiles first had no leader, because D was added before it had joined the view (J21). They then had no
install, because JGroups retransmitted the missed entries. B is now isolated for a second first.

## Checker errors found on the way

| Symptom | Cause | Fix |
|---|---|---|
| One jgroups-raft finding did not replay while it was shrunk | By reading: the shrinker moved an `ENOSPC` to an overwrite, where an addressed fault is not injected | A policy injects only what a replay would. The same campaign then had no error |
| Run 2,045 of a Ratis campaign was inconclusive: its guided fault was never reached | The majority check looked for a voter change in later steps, which the guided run had replaced. Appending one made the run reach its fault | It looks only at started steps |
| A Kafka campaign of 100 runs had made 8 after 520 CPU seconds | A hang (K7) records no events, so the ranking repeated it for free | Each loop budget costs 30,000 events. The same command then took 267 s, on a build with other changes too |

## The patched jgroups-raft

The scratch build with five unexplained violations, and their seeds, had not been kept. A new one had protocol fixes only, and ran
without voter changes. Its first 569 runs lost 39 writes. The one that was traced was J30, and with reads sent through the log,
374 of 394 runs passed:

| Runs | Explanation |
|---|---|
| 16 | Wrong recoveries with the symptoms of J3 and J5, which this build did not fix |
| 3 | Stalls. In the one that was traced, the build lacked an entry at the start of a term |
| 1 | A lost write: a member acknowledged entries of term 7 while it voted in term 8 (J17, not fixed) |

None pointed to the adapter. The original five remain unexplained.

## Left open

- No probe violation that the cluster does not show occurred in 6,709 runs on Ratis 3.3.1, so that case was not diagnosed.
- The sweep on Ratis was not timed to its end.
- A start that fails in the adapter's own code can be named after an unrelated exception that Ratis caught earlier.
- The adapter of SOFAJRaft starts no release before 1.3.9, and that of Ratis has no gRPC appender. Four of twelve bugs in a blind
  list needed one of these.
