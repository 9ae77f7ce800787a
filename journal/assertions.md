# Assertions

## Problem

A library's `assert` statements are the best specification of its internal state, and a team expects one in its workload to count.
Release 0.4.0 [executed none](bugs/failed-assertion-passes.md).

## Options

| Option | Result |
|---|---|
| Follow `-ea` | A trace would depend on the JVM's flags |
| Enable them in the class loader | A thread pool, a future or a `catch (Throwable)` hides the error. Stored findings would change |
| Enable them in every run | Production runs without them. A sync inside an `assert` would pass, and an assertion would hide the data loss that follows it |
| A setting of the run, and a report where the error is constructed | Chosen |

Scripts execute assertions, and so do three of four generated runs. That share is a judgement, and was not tuned.
A finding file without the key is from an earlier release, and runs without them.

Dependencies keep theirs disabled, since they are not under test. So does a shared static initializer, whose result must not depend on the run that triggers it.

## Third-party targets

Each ran the default campaign with seed 501 on JDK 25, for 1,500 runs or three minutes, unless its row names another seed. The causes are model-labelled, from the released sources.

| Target | Runs | Assertion that failed | Cause |
|---|---|---|---|
| MicroRaft 0.9 | 1,500 | `RaftNodeImpl.applyLogEntries`, in 99 runs | The library's, M13: its public `takeSnapshot` breaks it on a candidate. Harmless in production |
| The same, seed 502 | 600 | `InstallSnapshotRequestHandler.handleUnresponsiveEndpoint` | The library's, M14: a lambda reads the term too late |
| jgroups-raft 1.1.6 | 885 | `CommitTable.Entry.assertInvariant` | The library's, J35: the next index falls below the match index |
| SOFAJRaft 1.4.1 | 1,324 | `AppendEntriesRequestProcessor.getOrCreatePeerRequestContext` | The library's, S31: a shutdown between two lookups of the node |
| Kafka 4.4.0 | 1,500 | None | |
| Ratis 3.3.1, seeds 502 and 503 | 225 | None | Its library has assertions in one class. The campaign with seed 501 was stopped before its report |

None came from the simulation or an adapter. None was reproduced outside the simulator.

Two shipped scripts for MicroRaft now meet an assertion before the symptom that they document. Both assertions state the same bug earlier
(M7 in `RaftLog.getLogEntry`, M10 in `LeaderState.getFollowerState`), and the scripts set `jvm.assertions: false`.
