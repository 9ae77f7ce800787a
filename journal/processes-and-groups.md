# Processes and consensus groups

## Problem

`ClusterNode` was a machine, a disk and one replica. `Incarnation` was a process, the adapter's environment and its observer,
and the sandbox saw it as a `NodeEnvironment`. A run had one validator and one leader. Three planned features had no place:

- A client with the system's real client library must outlive its servers, or failover and retries go untested.
- Two groups that each write index 1 broke `wrong-apply` in a hand-written trace. An adapter that added a second group to
  `raft` had a false alarm in its first run; one that hid the group missed a planted bug in 1,938 runs.
- Sockets belong to a process, whatever it holds.

## Options

| Option | Result |
|---|---|
| Add a group id to every event, sink and listener | Changes the trace format and 59 users of `RunListener` before any scenario has two groups. Not built |
| Call the group `Cluster`, and add a new name for the machines | The fewest edits, but `cluster: {groups: N}` would then mean the opposite of the class. Not built |
| One complete trace for each group | Chosen. The model, the codecs and stored files stay as they are |

A process's own events (start, crash, failure, storage call, timer) go to the trace of each group that it holds, each with its
own sequence numbers. The statistics, the work budget and the digest count them once. Every model receives such an event before
any observer does, because an observer may record the next one.

A fault's address has one phase, and stored findings depend on it. With several replicas, the rarest phase counts: recovery,
install, leader, follower.

I first made a client a `ClusterNode` without members. But a node's failure is judged by a model and followed by a restart, and
its storage calls are crash points with a recovery to probe. A client has neither, so `ClientProcess` is a small host of its
own, and its failure is an error of the run.

## Measurements

Both builds ran the same bundles, with `check --threads 1`, at the same time on a loaded machine. Each pair had the same campaign digest.

| Target | Runs | Seed | CPU seconds before | After |
|---|---|---|---|---|
| `raft` | 300 | 7 | 25.6 | 26.6 |
| `raft` | 400 | 11 | 42.5 | 42.5 |
| `raft` | 400 | 12 | 40.5 | 41.4 |
| `raft` | 400 | 13 | 41.7 | 42.6 |
| `sofajraft` | 24 | 7 | 48.7 | 48.3 |

That suggested a small cost, so I ran each pair on one core, with 300 runs of `raft` and seeds 24 to 26:

| An event's traces are in | CPU seconds before | After | Cost |
|---|---|---|---|
| A `List`, of two classes | 44.1, 44.1, 45.8 | 44.8, 44.6, 46.5 | 1.3% to 1.7% |
| An array, which I kept | 44.8, 42.7, 44.6 | 45.1, 43.2, 45.0 | 0.7% to 1.2% |

The goal was no cost. These times include the JVM's warm-up, and I did not measure a long campaign.

My first comparison had different digests. Each build used its own `raft` bundle, and the adapter's class file had changed
with the API; a seed holds a tag of the build id.

[Several groups](several-groups.md) built on this, and stopped sending storage calls and timers to every trace.
