# The targets for SOFAJRaft and jgroups-raft

Both libraries own their threads, and each has one part that the simulator cannot run as it is.

## SOFAJRaft's log is native

| Option | Outcome |
|---|---|
| A `LogStorage` in Java | Not built: it tests our log, not the library's |
| Declared calls at the `LogStorage` interface | Not built: one call hides the two `deleteRange` writes of a truncation |
| Declared calls at RocksDB's interface, over a real RocksDB in memory | Chosen. It found S1, a kill between those two writes, within 49 runs |

- `RocksDB.open` is static, so the adapter swaps the `db` field in the library's `onInitLoaded` hook, replays the
  journal and runs the library's `load` again. That needs one open for each start; opens were 75% of native samples.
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

## Left open

- Before a change to the tracking of shared objects, one SOFAJRaft seed gave other traces when three workers ran it
  in a cold JVM. After it, 9 of 9 such runs agreed, as did 100 seeds on JDK 17 and 25. The cause was not identified.
- The watchdog's `ThreadMXBean.getThreadInfo(id)` crashed JDK 25 once, on a thread that ran continuations. It now
  asks for one frame, which takes a safepoint. The crash was not reproduced, so neither was the cure.
