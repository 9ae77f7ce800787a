# Older releases, and bugs behind frequent ones

All figures are single runs on JDK 25. All causes, and all fixes of a library, are model-written.

## Two misses on jgroups-raft 1.0.12

The guess was that frequent bugs end the runs first. The larger cause was that both bugs had only a late symptom, which they shared
with a frequent bug. A short log that wins an election shows as a lost write, as J12, J13 and J18 do. A snapshot with a wrong index
shows at a restart, as J3 does.

| Change | Runs of 1,000 with a finding of its own (seed 1, 607 CPU seconds) |
|---|---|
| Compare an appointed leader's log with the logs in the votes | 7 |
| Check an optional `SnapshotSaved` below level `LOG`, and let a snapshot take time (not measured apart) | 190, and 59 under a second signature |

A directed scenario for each fails on the release and passes with the one fix. The first attempt at the second passed, because the run
ended while the snapshot's thread still slept.

Frequent bugs still end most runs: 1,225 of 1,500 on 1.1.6 had a violation. J20, J30, J31 and J33 need no fault that a mask could cancel.

"The leader has the newest log of all votes" was rejected as the rule: a late vote may be newer, and with three voters the second
newest log is safe. Half of an even number of voters is also enough, since it meets every majority.

## A miss on SOFAJRaft 1.4.1

Upstream's #1283 showed in 3 of 5,000 runs before, and now in none of three campaigns with 8,066 runs together. It needs a new voter that is already
up to date, a preemption, and no further write. Adding two fresh voters showed it in 0 of 389 preempted runs. Adding and removing one
voter three times, with no write between, showed it in 18 of 1,761. The generator rarely undoes a change in an idle group.
The snapshot timer appears to hide it too, so its share fell from a third of the runs to a sixth; that was not measured alone.

## The patched jgroups-raft

Five violations on an earlier patched build were never explained, and their seeds are lost. Partial fixes leave each violation open
to doubt, so this build has a simple atomic log, one lock for term, vote and log, an entry at the start of a term, reads through
the log, and elections that repeat. It ran the default configuration, with I/O errors and voter changes.

| Sample | Runs | Safety violations | Stalls |
|---|---|---|---|
| A campaign, with 19,614 probes | 1,000 | 0 | 2 |
| Fresh schedules | 753 | 0 | 3 |
| A second campaign, with 27,647 probes | 1,464 | 0 | 3 |

One stall of each signature in each sample was traced, four in all. In each, the coordinator's `MERGE3` tasks were not running (J32).
That fits the earlier stall in which views never merged. The earlier lost write cannot be traced, and did not recur.
Trace logging in JGroups changed the schedule, so the build printed its state only after the stall had begun.

## False alarms and wrong symptoms

| Alarm | Cause | Fix |
|---|---|---|
| SOFAJRaft never installs a snapshot | An install timeout of one election timeout. The leader closes its reader at each timeout | Only the first call to each peer fails early |
| SOFAJRaft 1.3.7 stops at a truncation, in 23 of 195 runs | It ran on RocksDB 8, which rejects a reversed range. Its own RocksDB 5 does not | Each release keeps its RocksDB |
| SOFAJRaft 1.3.2 stops at an empty command | The adapter threw on its null buffer | Null is empty |
| A SOFAJRaft follower ignores its leader | Only the follower had `close_connections`, so the leader kept using a closed connection | The setting is the same on all nodes |
| A SOFAJRaft node fails in a burst, or at a request | The adapter let an exception of `apply`, or of Bolt's executor selector, escape | Both fail only that call |
| A SOFAJRaft node stops without a fault | RocksDB still failed after an earlier injected error | The adapter passes that error as the cause |
| A SOFAJRaft voter change never completes | The check's own writes, a snapshot each second and a throttle: S23, which is not claimed | The check then also waits without writes |
| Kafka appends an entry twice | The adapter claimed an append before the log refused it | It claims none below the log's end |
| Kafka keeps a deleted segment open, in 1 of 1,000 runs | A second segment of that name replaced it, and Kafka closes segments only after a minute | `CLOSES_DELETED_FILES` was withdrawn |
| MicroRaft 0.5 commits beyond its log | It stores after it changes its memory, and later releases before | Its patch reorders the claims |
| jgroups-raft could apply a command twice (by reading) | The adapter read the entry again after the apply, which can fail | It uses a flag |
| `verify-target` calls SOFAJRaft 1.3.2 nondeterministic | An exception's text held an identity hash | Failure texts are not compared |

`maxLogsInMemoryBytes` of 1 KiB ended 40% of its runs against 5%, with S28, so the choice is 32 KiB. The stall that led to S27 was
first blamed on election priorities; it also occurs without them.

## Releases with another API

| Option | Outcome |
|---|---|
| Reflection | Kept for SOFAJRaft, where three calls of RocksDB differ. Kafka moves classes between packages, and the adapter implements interfaces that name them |
| One module for each release | Not built: five copies of 1,500 lines, in every build |
| Patches of the adapter | Chosen: about 400 lines for Kafka 4.0 to 4.3. A bundle takes about 20 s longer |

MicroRaft 0.6 and 0.8 and jgroups-raft 1.0.9 did not resolve, and were not run. SOFAJRaft before 1.3.1 and jgroups-raft 2.0 were not tried.
A patch for Kafka 3.9 ran and was dropped. Its follower erases its vote once it knows the leader, which is safe, and which the model
reports as `double-vote` in nearly every run.

## The stored scenario of S2

Release 0.2.0's file fails on the parent of commit 733a8c5b and passes on that commit, both with 0.2.0's adapter. The commit makes a
`HashSet` iterate in the JDK's order, not in insertion order. The first pre-vote then goes to B before A, and another node wins.
That is a deliberate fix, so the old timing is not restored. With the seeds 1 to 20 the steps show the bug 3 times on 0.2.0, and twice now.
