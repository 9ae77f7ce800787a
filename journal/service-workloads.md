# A team's own promises

## Problem

Release 0.4.0 compared only a digest. A wrong result, a stale query or a retry that took effect twice passed, and so did any bug that every replica
shares. A target held one workload, so 40 teams needed 40 nights.

## The API

| Option | Decision |
|---|---|
| `applyCommand` returns a result | Rejected: it breaks every existing workload |
| Default methods on `WorkloadState` | Rejected: a team would have to stub the old methods, and the compiler could not tell what is missing |
| Three interfaces: `ServiceWorkload`, `ServiceState`, `ServiceClient` | Chosen. They combine with `DurableState` and `CheckpointState` |

A client has state, because a session, a sequence number or a compare-and-set needs an earlier result.

## Results

A client's result is taken from the replay, not from the library's reply. Every node's result is compared with the replay at each apply, which is
stricter than a check of the one that replied, and no adapter changed. The cost: a library that hands a reply to the wrong call is seen only by its index.

## Queries

The general search for a linearization (`model.linearizability`) is for histories whose order is unknown. Here the log gives the order, and the harness
knows the index at which a node answered. So the result must be the reference's at that index, and `stale-read` bounds the index. That is linear in
time, and never inconclusive. A search would also need the reference's answer at every index in a query's interval.

The reference follows the most advanced node, and a query may legally be answered below that. A second instance then replays up to that index.
Without it, a correct workload with reads on a slow follower of SOFAJRaft was reported.

Ratis and SOFAJRaft run a query beside an apply. A state that is correct on `raft` would then fail there, so the harness takes a simulated monitor
around every call. The cost: a race between a query and a restore is not found.

A first version submitted the query from inside the library's callback. An idle executor starts its task at once, so two simulated threads ran together and the run hung.

## Retries

A real failure seldom loses the reply of a committed command, so a fifth of the replies are dropped. There are three more clients than concurrent calls,
so other commands, snapshots and restarts come between two copies.

One fixed rule for retries would blame correct designs: a retry may renew a session, or be refused after its expiry. So each command names its policy.
Under `EXACTLY_ONCE`, only the result that reaches the client must be the first copy's. A late copy of an older command may return anything.

## Several teams

| Question | Decision | Rejected |
|---|---|---|
| No workload is named, and there are several | An error that lists them | A draw for each run: a saved finding would replay another workload once a team is added |
| Where situations are required | In the campaign's file | In the workload's code: every short merge check would be inconclusive |
| Their names | Prefixed with the workload's | Shared: one team's runs would meet another's requirement |
| Which are counted | Only the required ones | All: the totals would grow with the runs |

The signature of a workload's violation names a workload that the profile selects, so two teams' bugs are never one finding.

## Results of campaigns

Each ran once, on a heavily loaded machine.

| Campaign | Result |
|---|---|
| `examples/service-workload` with its bug, on `raft` | Found in the first run, in 10 CPU seconds |
| Corrected, on `raft` | 63,076 runs passed in 2,581 CPU seconds, when the time limit ended a campaign of 100,000 |
| The corrected RocksDB example, on `raft` | 8,899 runs passed in 913 CPU seconds |
| The corrected service example on Kafka, MicroRaft, jgroups-raft and Ratis | 200, 200, 160 and 64 runs: no error, and no violation of a workload's rule |
| A state with `flushPrefix`, on Ratis | 24 runs: no error, and no violation of a workload's rule |
| The RocksDB example in `examples/retained-voter.yaml`, on `raft` | 53,305 runs passed, in 706 CPU seconds |
| The RocksDB example on SOFAJRaft, JDK 25 | 2,000 runs in 1,470 CPU seconds: no error, 31 findings, none of a workload's rule |

Nine of those 31 findings were chosen because their cause was not evident, and were replayed with their logs. The labels are model-labelled.
Six match known bugs of SOFAJRaft: S3 twice, S4, S9, S18 and S26. One was a [false alarm](bugs/late-background-error-blamed.md).
Two were not traced: a lost vote after a lack of descriptors, and a stall in which "the leader sends nothing".
