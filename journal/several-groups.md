# Several groups in one process

## Problem

Of 58 sampled public bug reports, 10 needed several groups. One needed a shared log; the others were in the host's code that
creates, deletes and moves groups. An adapter that reported a second group had a false alarm in its first run. One that hid it
missed a planted bug, a group deleted as an orphan, in 1,938 runs.

[Processes and groups](processes-and-groups.md) had given each group a trace. The harness still decided which replicas a process
starts, so no host could forget or revive one.

## Decisions

**The host owns the list of replicas.** It reports each one that it opens, and the harness compares that with the operator's last
request. An interrupted creation may vanish, but not after it has promised anything: the model keeps the replica's promises, so the
existing rules judge that. A replica owes nothing once its deletion is requested. It may return half deleted, so its events are
dropped, and so are its messages to judged replicas. It must still not stop the process.

**A replica is a node of its group's trace,** with incarnations of its own. Its deletion is a kill, and its return a replaced disk.
The model needed only two kinds of failure.

| Question | Chosen | Not built, and why |
|---|---|---|
| Which traces get storage calls and timers? | None; no rule reads them | All, as before: N groups make N times the calls, for N traces |
| How does a step name a group? | A step `select_groups`; the key `group` expands to it | A wrapper step: about 15 places test a step's class |
| What does triage see? | All events, and a crash trial judges all groups | One group's projection: event indexes would differ between listeners |
| How are groups shrunk? | Drop those that no step names, and renumber | A count in the seed: the violating group may be the last |
| Who makes the first groups? | The same request as later ones, with crash points | `formatNode`: a second path, without faults |

**The operator is careful.** It deletes a member's replica only when no other voter still counts it, and no pending request can add it.
Otherwise a lagging peer and the empty successor form a quorum, in any Raft library. A target that does not survive a lost disk gets
no message from before the deletion.

## Wrong guesses

- I expected the model to reject a new group that starts with a deleted one's log. It takes a first recovery for formatted data, and
  the fake host with that defect passed. A new replica with commands is now `group-returned`.
- A probe assumed that a recovering node promises nothing. But a replica with one voter elected itself while the probe waited for
  the other groups, and the second crash "recovered an entry that no leader created": 5 of 12,054 runs were inconclusive.
  A second crash no longer judges the groups that had already recovered.
- The operator repeated a deletion right after a restart. That stopped a half-deleted replica before its recovery failed, so the
  cluster refuted the probe: 13 of 23 runs of the mutant that deletes in place were inconclusive. Requests now follow the recovery.
- `group-lost` had no exemption. Ratis starts without a directory that it could not list, and has it again after a restart.
  After an I/O error that is now a stall, with the usual exemption.

## Mutants of the host

Each is one edit of `RaftHost`, with `examples/groups.yaml --fail-fast --threads 1 --seed 1`. I wrote them after the generator, so this is no blind score.

| The host | Rule | Runs | CPU seconds |
|---|---|---|---|
| Does not sync a deletion | `group-returned` | 6 | 10 |
| Does not sync a creation | `group-lost` | 1 | 8 |
| Does not sync what a killed process left | `group-lost` | 94 | 52 |
| Deletes in place | `cannot-restart` | 3 | 10 |
| Keeps an interrupted creation's directory | `cannot-restart` | 1 | 10 |
| Deletes without stopping the replica | `node-failed` | 1 | 10 |
| Gives each generation the same cluster id | `no-progress` | 7 | 14 |
| Formats a replica that rejoins | Not found | 147 | 65 |

The last one [can lose saved entries](bugs/several-groups-omit-checks.md), but only a script shows that.

## Cost

All on one core of a loaded machine, with JDK 25 and the JVM's warm-up.

With one group, 200 random runs had the same trace digests before and after. Three default campaigns of 400 runs took 47.7, 50.0 and
46.4 CPU seconds before, and 49.9, 43.5 and 50.6 after. The sums are equal, but the noise is larger than 5%.

For the growth, every group ran the same script: writes, an install and a crash. Each campaign had 1,600 runs divided by its groups, so
linear growth gives a constant.

| Groups | 1 | 2 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|---|
| CPU seconds, without probes | 25.3 | | 23.5 | | | 27.5 |
| With the default search | 36.1 | 39.3 | 45.2 | 50.1 | 57.6 | 62.6 |

The simulation is about linear. The search is not: each probe recovers every group, and a run with 32 groups probes 24 crash points
where one with a single group probes 13. Its second crashes took 44% of the time. Both counts have a limit for each run.

## Ratis

A campaign with four groups made 1,968 runs without an error or an inconclusive run, and I stopped it while it was shrinking. Of those runs 1,424 violated.
With `-Xmx5g` and six threads its process had grown to 14 GB, [because glibc kept freed buffers](#memory).

These findings need groups. I read the first three against the source of 3.3.1:

- `groupRemove` deletes in place. A kill in the middle leaves a directory that keeps the whole server from starting.
- It syncs no directory, so a power loss revives a removed group.
- It logs a failed deletion and reports success.
- Several runs show a deadlock between the close of a division and its leader's thread.

Two stalls without an I/O error or a power loss looked like false alarms. In their logs, Ratis closes a division from its election thread; one shows `NOT_IN_CONF` in a joint configuration.

## An independent test

A model that had not written this code planted six bugs from public reports in `RaftHost`. It had read the manual, this entry and that class, but neither the search
nor a generator. Each had one campaign, `examples/groups.yaml --fail-fast --threads 1`, with a random seed. **Five of six were found.**

| Report | The host | Rule | Runs | CPU seconds |
|---|---|---|---|---|
| nats-io/nats-server#4410 | Rewrites its registry in place, and deletes unlisted groups as orphans | `group-lost` | 2 | 6 |
| tikv/tikv#11746 | Deletes a snapshot before the deletion of its replica is durable | `cannot-restart` | 4 | 13 |
| nats-io/nats-server#7510 | Gives a recreated group the cached id of the deleted one | `no-progress` | 2 | 7 |
| cockroachdb/cockroach#2798 | Forgets its tombstones at a restart, so a message recreates a replica | `group-returned` | 3 | 8 |
| apache/iotdb#5648 | Deletes only the groups in a map that a restart does not recover | `group-returned` | 1 | 8 |
| matrixorigin/matrixcube#461 | Never finishes an interrupted deletion of files | Missed | 2,733 | 367 |

The miss was [a check that did not exist](bugs/files-of-deleted-replicas-are-unchecked.md). With it, that bug is found in 14 CPU seconds, which is no blind score.
The bundled host then passed 4,536 of 4,537 runs, and [one was inconclusive](bugs/several-groups-reach-the-event-limit.md). A sweep of a deletion on Ratis had no such leak in 671 runs.

It also wrote two correct hosts:

| The host | Before the fixes | After them |
|---|---|---|
| Has a registry, and opens a replica every 20 ms | [`group-lost`](bugs/host-that-opens-replicas-later-loses-them.md) at once | 2,657 runs passed |
| Writes a tombstone, and deletes the files 3 s later | 3,626 runs passed | 5,000 runs passed |

Time limits ended the campaigns with fewer than 5,000 runs. The second host first deleted files after its stop, by my mistake, and the checker reported that.

### Memory

Ratis with four groups, JDK 25, four threads and `-Xmx2g`, once each on a busy machine. The replay JVMs took another 700 to 900 MiB.

| Build | Resident memory |
|---|---|
| Before | 2,660 MiB after 200 CPU seconds, and 3,880 after 400 |
| [With trims](bugs/local-campaign-keeps-freed-memory.md) | At most 3,070 MiB in samples from 250 to 960 CPU seconds, and 2,760 in the last |

The campaign with `-Xmx5g` was not repeated, and no worker was measured.

### Ten stalls of Ratis

I read their logs against the source of 3.3.1, and found no false alarm. Three remain undecided. The labels are a model's.

| Runs | Mechanism | Judgement |
|---|---|---|
| 2 | `effectiveCommitIndex` takes a missing previous entry for index 0. A follower commits its stale entry 0, and then rejects every append | A bug |
| 2 | `SnapshotInstallationHandler` adopts the configuration of a request that it has rejected for its old term | A bug |
| 1 | An outgoing voter of a joint configuration closes itself as `NOT_IN_CONF`, and the new voter still runs as a listener | A bug |
| 1 | The leader sends entry 1 without a previous entry, and retries that request forever | A bug; its origin is unknown |
| 1 | `addConfRequest` fails its own assertion on every request | A bug; its origin is unknown |
| 1 | A restarted follower closes after its entry 0, a configuration, is replaced | Undecided; `removeConfigurations` probably leaves it no peers |
| 1 | The leader's appender for a listener is interrupted, and no other starts | Undecided |
| 1 | A write never completes in a group that commits | Undecided |
