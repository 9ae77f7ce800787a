# Unexplained failures, run again

Earlier entries left failures that nobody had traced, and any of them could be a false alarm. Their seeds are refused now, so the campaigns were repeated,
once each, on commit 8241ed8f with JDK 25 and a shared machine. **A traced run has the old one's symptom; it is not the same run.**
All judgements are model-labelled, from replays and the released sources. None was repeated outside the simulator.

No traced finding was a false alarm. One stall of ZooKeeper remains undecided, and some cases could not be repeated.
Ids such as R22 are those of [the lists of bugs](../docs/findings.md).

| Case | What ran | Result |
|---|---|---|
| [Ratis](declared-promises.md) sends a message after `close` | A copy of the adapter that declares both promises about a stop; 32 runs without gRPC | **The adapter sends it.** Its transport ignores `close` and answers with an error: 8 runs, and none once the transport closes. With gRPC, the one traced message was the stand-in's reset of a connection |
| Ratis leaves `raft-meta` open after `close` | The copy whose transport closes; 922 runs with clean stops | **Ratis's behaviour**, in 3 runs, and in 33 for `raft-meta.tmp`. `close` does not wait for the election's thread, which is still writing that file. As in R12, another thread has renamed it |
| jgroups-raft writes `metadata.raft` after `close` | A copy that declares `STOP_ENDS_WORK`; 570 runs | **The library's behaviour**, in 24 runs. `BaseElection.stop` only sets a flag. The voting thread later stores a term through a mapping that is still valid. So the declarations were rightly withdrawn from both libraries |
| [`node-failed` in `StateMachineUpdater.stop`](workload-blind-score.md) | Those 922 runs, and 1,204 with four groups | **Ratis's bugs.** Of four traced runs, two are R22, one R15, and one probably R19 |
| [Three stalls with groups](several-groups.md#ten-stalls-of-ratis) | The same, and 303 runs of `ratis-grpc` | **Two are new bugs of Ratis**: the listener's appender and the write that never completes, [below](#new-bugs-of-ratis). The follower that closes after its entry 0 is replaced was not seen, and stays **undecided**. Nine further stalls with groups were R14, R26, R27 three times, R29, R46 and two new bugs |
| [Three stalls on gRPC](stream-decoders.md) | [The audit](audit-of-the-checker.md#the-newest-generators) matched their symptoms to R33 and R14 | Not traced again. Two other stalls with `use_grpc` were R38 and R40 |
| [SOFAJRaft's lost vote](service-workloads.md) | 1,543 runs with a RocksDB state | **S8**, though after an I/O error and not a lack of descriptors |
| SOFAJRaft's stalls | The same | **Its bugs.** "The leader sends nothing" is S34 with S30: it vanished without the transfer, and with a positive clock. Four others were S2, S17, S20 and S28. [The former leader that never campaigns](one-wait.md) fits S27, but was not seen |
| [Two stalls of ZooKeeper](zookeeper.md#reading-the-findings) | Seed 8, for 1,832 and for 5,000 runs | One stall that names `readLength` is **Z11**, and two without a mechanism are Z12 and Z13. Another that names `readLength` is **undecided**: one of four voters stays in `lookForLeader`, with live connections to the three that serve. No finding named `initiateConnection` |
| ZooKeeper's `wrong-apply` that did not replay | The first of those campaigns | **Gone.** All 52 findings replayed to their digests. The one with that signature is Z17. It names a healthy node, since the faulty one applied first |
| Berkeley DB JE's two replay errors | Nothing; its adapter is not in the repository | **Not repeated** |
| ZooKeeper's inconclusive run in `QuorumPeer.run` | Seed 8, 5,000 runs, 3,336 CPU seconds | **Gone**: no inconclusive run and no error. The check `runs` is still inconclusive, for [a probe's further violation](#probes-that-no-run-confirms) that no run reported |
| Two refuted probes on older ZooKeeper releases | 216 runs on 3.7.0 | **Undecided.** None was refuted, but the old rate was 2 in 2,200. Two findings became errors at the time limit, on one core. One of them, a livelock, replays in 129 CPU seconds |
| [Two runs on gRPC that spun](simulated-tcp.md) | `ratis-grpc`, 303 runs in 752 CPU seconds | **Not seen**: every run was decided, and all 43 findings replayed to their digests. One spin of the state machine's thread is explained below. [Some runs of a night](third-night.md#what-stands-in-the-way) still take minutes |
| [Another trace in a cold JVM](bugs/cold-jvm-gave-another-trace.md) | 32 runs of SOFAJRaft in each of eight JVMs, seven with four threads | **Not seen**: all digests were equal. That proves no cure |
| [A lost write on a patched jgroups-raft](bugs/patched-jgroups-raft-unexplained-violations.md) | Nothing; the build is lost | **Undecided** |
| [A gate on Ratis that did not end](merge-gate.md) | A fix of R2, 200 runs, four cores, no history | **Gone.** It ended after 600 s and 1,844 CPU seconds, with status 3: 48 findings pre-existing, 2 undecided, none blamed. [Ratis has a score](day.md#the-blind-score), and [times on 32 cores](gate-critical-path.md#on-32-cores) |
| [14 GB with `-Xmx5g`](several-groups.md#memory) | Ratis with four groups, six threads, that heap; 1,204 runs, against 1,968 then | **Gone.** The campaign's JVM had at most 4.6 GiB, in samples 10 s apart |
| Errors with groups or a RocksDB state, and inconclusive runs of correct examples | Those campaigns, and 1,500 runs of each of the four corrected workloads | **Not seen**: no error and no inconclusive run. The record of a further broken promise does not name it, so that was not repeated |

## Probes that no run confirms

Seed 8 on ZooKeeper was repeated for about 1,800 runs, with a log of each confirmation. The cluster confirmed 851 violations of probes, and four stayed deferred.
All four are Z5: the node has a voter change in its log, and recovers the older voters. That is wrong only once the change is saved, which in the probed run happened after the crash point.

Three were traced. In each, the other nodes did not save the change while the crashed node was down, even for 16 election timeouts, so its recovery broke no rule.
A deferred violation is cleared only by a confirmed one with the same symptom and crash context, and Z5 has many contexts.

That is the [intended deferral](bugs/probe-is-judged-by-later-history.md), and no fault of the probe. Nothing was changed: dropping such a probe could pass a library with this bug,
and clearing it by its symptom [lets another bug clear it](bugs/symptom-clears-deferred-lost-entry.md). The campaign on 3.7.0 was not repeated.

## New bugs of Ratis

Each was traced in one run of 3.3.1.

| Effect | Cause |
|---|---|
| A leader sends a listener nothing more | `checkStaging` marks only voters as caught up. A later voter change that times out then removes the listener's appender, as in R39 |
| A write never completes | A step-down closes the semaphore of `PendingRequests` while `remove` is taking that request. `release` then throws, and neither thread answers |
| Adding a listener in the mode `ADD` removes the others | `startSetConfiguration` takes the listeners from the request, not from the merged list |
| A group's removal never ends | An interrupted removal deleted the snapshot and left a purged log. `StateMachineUpdater` spins on the missing entry, and `close` joins it |
| A connected majority elects no leader | A new voter that has only installed a snapshot is still `STARTING`, and refuses vote requests |
| A new leader commits nothing | Its append as a follower is still running, so `runSequentially` throws and ends the leader's thread |

## Faults of the reports

- A host's stalled removal was reported in a group without a pending request, in both such findings. That is [fixed](bugs/host-stall-names-another-group.md).
- One run of R22 had another signature, without the exception. Its close came 0.3 s after that exception, probably too late for `RecentExceptions`.
