# The targets for SOFAJRaft and jgroups-raft

Both libraries own their threads, and each has one part that the simulator cannot run as it is.

## SOFAJRaft's log is native

| Option | Outcome |
|---|---|
| A `LogStorage` in Java | Not built: it tests our log, not the library's |
| Declared calls at the `LogStorage` interface | Not built: one call hides the two `deleteRange` writes of a truncation |
| Declared calls at RocksDB's interface, over a real RocksDB in memory | Chosen. It found S1, a kill between those two writes, within 49 runs |

- `RocksDB.open` is static. The adapter first swapped the `db` field in the library's `onInitLoaded` hook, which needs one
  open for each start: opens and closes were 80% of native samples. It now sets the fields itself, and reuses a
  database 16 times. Native samples fell from 36 to 20 a second, at about twice the run rate.
- RocksDB syncs what it recovers. The journal does not, so each start records a flushing `OPEN`. Without it a kill
  and a later power loss would drop entries that the real store keeps.
- `verify-target` first showed no install: the library compacts only through its previous snapshot. A second
  request with nothing new compacts through the last one, so the adapter asks twice.

**A false alarm.** `onLeaderStart` comes after the leader's first entry commits. With the leader's apply thread
preempted, a follower applied that entry first, the model counted its index as saved in the old term, and a node
that still held the replaced entry got `durable-entry-lost` (1 of 827 runs). The model now ends a term at a later
leader's first request.

## jgroups-raft needs views

Views made by the adapter would have made every stall doubtful, so the member runs JGroups' own membership and
retransmission protocols over a transport without sockets. That took five constant answers in the sandbox: the
interfaces, the local host, literal addresses, an unseeded `SplittableRandom` and `LocalDateTime.now(zone)`.

With `send_commits_immediately` among the choices, the ninth run of a campaign was still exchanging append
responses after more than a minute. Without it, the longest of 641 runs took 2.7 CPU seconds. Stack samples of two such runs showed
`Leader.sendCommitMessageToFollower`: a response causes a commit message to every lagging follower.

## What long campaigns found in the checker

| Symptom | Cause | Fix |
|---|---|---|
| Every run of a JVM blocked | A thread was preempted below SLF4J's real monitor | No preemption in a `synchronized` block of an exempted class |
| `durable-entry-lost` in 7 of 1,069 SOFAJRaft runs | After a failed sync, a journal record was readable at one start and gone at the next. RocksDB rewrites what it recovers | Each start rewrites the journal |
| `node-failed` in 7 of them | The adapter gave a reply to an executor that a clean stop had shut down | It drops the reply, as Bolt does |
| A worker grew to 22 GB in 5,500 runs | RocksDB's binding does not free an iterator whose parent does not own its handle. Wrong guesses: write batches, fragmentation | Iterators come from the owner. Workers then had 1.6 to 2.2 GB after 500 runs each |
| One full-size run took over 13 minutes, and the campaign was cancelled after 11,123 runs without an error | Apparently S5, which repeats a download of 20 MB for the whole liveness bound | The retry throttle counts chunks. The slowest of the next 2,019 runs took 54 CPU seconds |
| `cannot-restart` in 55 of 20,000 jgroups-raft runs, some of them false | The read-back threw on a member name that a torn write had damaged, which the library accepts | Such a name is no node |
| A run never ended | JGroups' `Runner` repeats a task that throws, and loops in a dependency are not counted | It is an isolated class |

About 400 violating runs were replayed in other JVMs and another order, and all gave their campaign's digest.

## Triage of jgroups-raft

Its storage bugs end 94% of runs, so its other alarms could have been ours. A scratch build with a correct log and ten protocol
fixes passed 460 of 467 runs. The other seven were J14, J21 and stalls of the scratch build itself, which has no entry at the start of a
term. With one fix left out, 251 runs gave, besides three stalls from J21 that nearly all builds shared:

| Fix left out | Violations |
|---|---|
| Restarting an election (J19) | 27 |
| One lock for term, vote and log (J17) | 13 |
| The majority after a snapshot (J16) | 11 |
| Ignoring an old snapshot (J15) | 10 |
| Acknowledging only matching entries (J13) | 2 |
| Committing only matching entries (J12); only entries of the current term (J18) | 1 each |
| Checking the term of a vote response (J24) | 3 |

A second sample of that build passed 536 of 553 runs. Six were the scratch log's own growth. One lost write was the new J27, and
five stalls fit J21. The other lost write and four stalls were not explained; in one of them JGroups never merged its views.

The zeroed vote (J7) ends an eighth of all runs, and was labelled rare. Wrong guess: that the disk model invents it. `FileBasedLog`
stored a term, a vote and an entry on a mounted ext4 image (Linux 7.3, default options), which was copied a second later. In both trials the
copy had the vote's size and zeros, and a first snapshot was empty (J2).

| Symptom | Cause | Fix |
|---|---|---|
| A hole in an intact log, in 65 of 20,000 runs: **a false alarm** | An I/O error hit the adapter's read-back, and the library's `get` returned null | The read-back calls the storage class, which throws |
| A full-size run exceeded 2 GB | Apparently the queued snapshots: in a script, a slow call of 1.2 s made the leader send 23 of 20 MB | The resend interval grows with the snapshot. No full-size run of the next 20,000 failed |
| A small run exceeded 2.4 GiB | The adapter declared no chunk size, so 8 MiB counted as 131,000 chunks, and a stall lasted over 5,000 virtual seconds | It declares one. That seed now stalls after 85 s, in a heap of 1.2 GB |
| Three of the four commonest findings shrank to J7's exception | A power loss inside a crash window was attributed to the window | A power loss before the window is the control |
| Three unknown ids in 200 muted runs | The trials of attribution ignored `sync-files` masks | They apply them, unless the crash was unmasked |
| Findings without a call site | The write was forgotten when its slow sync began | It is kept |

A lost vote is still blamed on a snapshot's creation or rename if keeping that makes the recovery throw, because the trial then counts as a
pass. Two remedies were tried on 46 runs, and neither was kept. Leaving out such effects gave six runs no cause. Counting such a trial as a
failure blamed further unrelated effects.

## A lock that is never released

Upstream's #1108 leaves a lock with a timer thread. 2,240 runs on 1.3.14 reported nothing, although a print in a scratch build showed
the leak in 1 of 25: the blocked thread is rarely needed again before a restart. A wait for a lock whose owner is an idle pool
worker is now a deadlock. That gave 5 violations in 1,037 runs, and none in 1,501 runs of 1.4.1 or 401 of Ratis.

## SOFAJRaft's campaign to its end

The run that took over 13 minutes had two causes. Its seed is lost, so they were measured on a run of the same kind.

- S5 is a true livelock: 71 downloads of 20 MB in one liveness bound, each answered with `ESTALE`. The [work budget](work-budget.md) bounds their number.
- The library grows the buffer of a chunk by 1 KiB and copies it each time. That was 60% of the samples with chunks of 256 KiB. An
  enlarged run keeps its chunk count, so a chunk can have 20 MB and copy 200 GB. The earlier guess, that the loop alone was the cost, was wrong.

| Option | Outcome |
|---|---|
| Weigh a chunk by its bytes in the retry throttle | Not built: by estimate a third fewer downloads, each as costly |
| Limit chunks to the library's default of 128 KiB | Not built: timeouts and link capacity derive from the scenario's chunk size |
| Set the library's `jraft.byte_buf.size` for each node | Chosen: 30.3 to 9.0 CPU seconds in a cold JVM, the first with a profiler, and the same trace digest |

The last needs a system property that parallel runs cannot change. A process now reads back what it has set. The JVM's property is
set too, because shared classes and the JDK read it.

The first complete campaign (seed 2027, 4,747 CPU seconds) had 41 findings, no error and one inconclusive run. A probe had found S6's
hang in the recovery of a removed node, and `settle` waited only for members. It now waits for every restarted node. The campaign
added S20 to S22. Its four workers grew from 1.1 GB of resident memory to between 2.0 and 2.4 GB, with heaps of 2 GB.

The next campaign (seed 70123) stopped at run 5,843. Disruptor's consumer spins while a producer has claimed an entry and not published
it, the producer was preempted there, and loops in a dependency are not counted. Retries of that run then occupied all four workers.
The consumer's class is now isolated, as is the one whose shutdown spins. Counting loops in all dependencies would cover the kind, but
their counts depend on caches that earlier runs filled.

The adapter's `sync_meta` setting rested on a misreading: `isSyncMeta` is true whenever the log is synced. It is removed.

Release 1.4.0 reads `ArrayList.elementData` by reflection. A key in the adapter's policy cannot open a package of a running JVM
without an agent, so the launcher opens `java.util` for every target. `java.nio` and `java.lang` stay closed, since libraries probe them
and then take other paths.

## A voter change in an idle group

Upstream's #1283 stalls a change until the next write, and every run ends with one. A voter change inside `check_steady_state` would
have changed the good library's traces, and has no preemption, which the bug needs. Instead a `change_voters` step that times out
goes on to the liveness bound, but only if all nodes run, are connected, and have exchanged only heartbeats for longer than any injected
delay. The good library never met that condition in 6,424 runs with two to four changes each, and a campaign of 1,500 kept its digest.
SOFAJRaft showed it in 2 of 20,000 runs; the first passes on a build that tests the peer's progress when the wait begins.

## Two stalls that looked like false alarms

Both are known bugs of the library. The causes are model-labelled.

| Stall | Cause | Evidence |
|---|---|---|
| A leader refuses each voter change as concurrent for 60 s, although the new voter has acknowledged the last entry | S20, at the wait that follows a timeout of the catch-up | With only upstream's fix of `Replicator.waitForCaughtUp`, the leader's trace is equal for 1,793 events. It then appends the joint configuration, and the run passes |
| A former leader with the newest log never campaigns | S27 | The only voter C adds B, and steps down in the joint configuration. `handleStepDownTimeout` then checks the old voters too, which are C alone. Read in the log and the source, not tried with a fix |

## Left open

- One SOFAJRaft seed once gave other traces when three workers ran it in a cold JVM. That fits the race in class initialization
  between parallel runs that has since been fixed, but it was not reproduced.
- The watchdog's `ThreadMXBean.getThreadInfo(id)` crashed JDK 25 once, on a thread that ran continuations. It now
  asks for one frame, which takes a safepoint. The crash was not reproduced, so neither was the cure.
