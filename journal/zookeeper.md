# ZooKeeper as a target

## Problem

ZooKeeper ran on [simulated TCP](simulated-tcp.md), but the checker assumed a Raft library. A prototype's sweep of the deciding case made 79 runs.
In 25, B recovered its old data with the new voters, and the Raft rule reported each. They are legal: ZooKeeper spreads committed
configurations in election messages. `verify-target` also failed, and every scenario needed a longer election timeout.

## Indexes

| Option | Result |
|---|---|
| The number of a sequential znode, which is dense | No model change. But a configuration has no index, and a buggy leader reuses a number, which gave an unexplained `unsaved-write-acknowledged` |
| The zxid, with a declaration of gaps | Chosen |

With gaps, a hole shows only against the saved history. The question is how far a recovered log must equal it.

| Through | Result |
|---|---|
| The node's last index, as in the prototype | Right for ZooKeeper. Wrong for a server that reuses the indexes of uncommitted entries |
| The last recovered command that is saved | Sound for both. It missed a server that recovered an empty tree and one session transaction. That run ended later as `saved-entry-lost` without a cause, and a like one as `no-progress` |
| Also what the leader of the last entry's term held | Chosen. It needs the level `LEADERS` |

A recovery replays uncommitted transactions, and a snapshot may hold some. So the adapter reads everything back as log entries, and
nothing as applied. The sweep's column "history" then compares with the claimed install. My first version compared with the applied index,
and said "new" before the snapshot was written, because B had logged four writes that its client had not read yet.

## Voters

The active voters must be some saved configuration. They, or the proposed ones, must be as new as the saved part of the data.
The prototype learned configurations from a client's watch, which can skip one, so it had to answer "unknown" for voters that it had
not seen. The adapter now claims each activation before ZooKeeper writes it, and unseen active voters are a violation.

A removed server refuses to start from a file that lacks it. The prototype left it down, and stalled when it was added again. The adapter now
adds the line that an operator would add. It does so in memory, since its own file calls would be crash points.

## Time

ZooKeeper waits a fixed 200 ms for a better vote, and its client up to a second before it reconnects. A default for
`clock.election_timeout` that depends on the target would leave every `wait: 1s` and every drawn downtime ten times too short.
Instead the nodes' clocks run ten times faster. That is one multiplication, and `examples/retained-voter.yaml` runs unchanged.

## Elections

Among equal logs the highest id wins, so `elect` gives the candidates one more write and mutes the leader.

| Attempt | With five voters |
|---|---|
| Only links that touch a candidate stay open | Nobody follows, since each follower must itself see a quorum of votes |
| Only the leader is muted | The others time out before the candidate, who heard the leader last, and elect one of them |
| The first for two election timeouts, then the second | The candidate wins |

## The local client

One client for a whole incarnation retries every second while its server does not serve. Its exception then named every stall in the
prototype. So a session now lasts only while the server serves.

## Client processes

With client processes in every run, 14 generated runs had about three times the events of earlier ones. ZooKeeper's own rules need no
client process, so above the level `CLIENTS` they run in a quarter of the generated runs (`traffic.client_processes`).

## Campaigns

The default campaign on 3.9.6, on JDK 25 and a shared machine:

| Seed | Runs | CPU seconds | Violated | Inconclusive | Errors |
|---|---|---|---|---|---|
| 7, an earlier build | 3,056, then stopped | About 4,100 | 1,034 | 1 | 0 |
| 8 | 5,000 | 3,909 | 1,322, in 51 findings | 6 (0.12%) | 0 |

The goal was at most 0.1% inconclusive. The report shows five of the six: each is a probe's violation that the same crash in the cluster does
not show. The [audit](#an-independent-audit) examines them.
The first hundred runs cost about 8 CPU seconds each, since nearly every one violates and is attributed before masks apply.
40 generated runs with process kills had equal digests on JDK 17 and 25.

The first campaign grew to 17 GB beside a heap of 3 GB. Each incarnation had its own pool of Netty's 4 MiB chunks. With chunks of 128 KiB,
the second stayed at 5.8 GB as far as I watched it, to run 2,200.

## Reading the findings

The [list of bugs](../examples/findings/zookeeper.md) comes from one or more runs of each kind of symptom, not from all 51 findings.

- One alarm was false: the adapter's own edit of a removed server's configuration threw.
- The prototype left "a crash erases the proposed voters" undecided. A script now shows two clusters that both acknowledge writes (Z5).
- I assumed that ZooKeeper activates only committed voters. Z16 shows otherwise. The model takes the first activation for saved, so after Z16 it
  can blame another node's recovery. The run has a real bug, but the finding may name the wrong one.
- Z9 and Z7 [shared a signature](bugs/exit-statuses-share-a-signature.md).
- Two stalls were not traced to the end: those whose signatures name `NIOServerCnxn.readLength` and `QuorumCnxManager.initiateConnection`.
  Both occur during a voter change. The first name comes from clients that call a server without a leader.

## An independent audit

A model tester that did not write the adapter drew 20 of the 51 findings of seed 8, with Python's `random.Random(42).sample` over the sorted ids.
The verdicts are model-labelled, from replays with `--log` and the sources of 3.9.6. None was repeated on a real JVM.
On a later build of the adapter, 16 replayed to the same violation. Three more did with the campaign's own bundle. One did with neither, and the
checker that recorded it was no longer at hand.

| Finding | Evidence | Verdict |
|---|---|---|
| `crash-window-ab2ae55161`, `unsynced-write-73214c6114` | `snapshot.0` is torn. `restore` saves it without a sync, and `deserialize` throws if no snapshot is valid | Bug, Z1 |
| `unsynced-write-7e49d89d67` | A log survives without that unsynced snapshot | Bug, Z1 |
| `crash-window-611cb68c3c` | A kill follows the truncation of the only snapshot, which `save` overwrites in place | Bug, Z2 |
| `crash-window-150645285b`, `crash-window-96521abc65` | Data of a later epoch is stored before `setCurrentEpoch`, and `loadDataBase` throws | Bug, Z3 |
| `crash-window-59a96b1f96`, `crash-window-553ef20343` | `loadDataBase` parses an empty `currentEpoch.tmp` | Bug, Z4 |
| `crash-window-ad94463079` | A start deletes `zoo.cfg.dynamic.next`. After a second kill, the data has the change and the voters do not | Bug, Z5 |
| `unsynced-write-449f240873`, `unsynced-write-8f3302134b`, `unsynced-write-0aefb16f78`, `crash-window-5383376405` | `append` pads a new log before its header is synced. The header reads as zeros, and `inStreamCreated` throws | Bug, Z8 |
| `crash-window-d4fc7c548f` | A power loss tears an unsynced record, and `next` throws on its checksum | Bug, Z8, though ZooKeeper may intend to refuse it |
| `node-failed-52c8e75d4e` | With a thread preempted in a commit, `fastForwardDataBase` finds a transaction missing from the cache | Bug, Z10 |
| `crash-window-2fbb24923f` | D truncates to `0x300000002`, but its only log starts at `0x400000001`. `truncate` cuts after that record, which D then recovers | Bug, Z17, new |
| `wrong-apply-80973bbc7f` | E logs a write of epoch 7, and later installs a snapshot, which leaves its log in place. As the leader, it syncs D from that log, and D serves `0x700000001`, which epoch 8 lacked | Bug, Z18, new |
| `unsynced-write-dacbdc6612` | After a truncation, D stores `0x800000005` to `0x80000000a` only in a snapshot, with `syncSnapshot` false. A power loss leaves a gap in its log | Bug, Z19, new |
| `unsynced-write-b9a1cc9199` | A recovery reads an unsynced record, and the node continues in a new log file. A power loss then leaves a gap | Bug, Z20, new |
| `wrong-apply-553d55be0e` | ZooKeeper's own digest check reports a divergence on three nodes in the recorded log. The run has 39 addressed faults, and did not replay | Undecided |

That is 19 bugs, no false alarm and one undecided. Five of the bugs need an unsynced log to be torn, which the `linux` disk model permits.
The suspicion that the first activation of voters blames the wrong node was not tested. One finding of the sample is about voters, and its node
deleted the change itself.

Each inconclusive run was probed twice at its recorded crashes: against the history at the end of the run, and against that at the crash point.

| Runs | At the end | At the crash point | Reading |
|---|---|---|---|
| 1001, 1241, 4223, 4475 | `wrong-recovered-voters` | Passes | The probe is judged by what was saved later, which the crash can prevent |
| 4358 | `wrong-recovered-voters` | The same | Probably a real violation, with the symptom of Z5. Its confirming schedule misses an earlier fault |
| 252 | Passes | Passes | Not reproduced |

Deferring every refuted probe of that rule, as for `durable-entry-lost`, would meet the goal of 0.1%. It was rejected, because it would also pass
run 4358. A probe is now deferred only if it passes against the history through the index that was saved at its crash point.
With that, seed 8 made 5,000 runs in 3,813 CPU seconds: 1,586 violated, in 66 findings, one was inconclusive (0.02%), and none had an error. That one
exhausted the loop budget in `QuorumPeer.run`. No probe was refuted, but two were in 2,200 runs on older releases, and I did not find why. The schedules had
changed too, so the gain is not that of the deferral alone.
A campaign of 24 runs has one digest on a fleet with JDK 25 and in one process with JDK 17, after [a fix](bugs/listed-properties-depend-on-the-jvm.md).

## Fixed bugs of older releases

Each campaign had 100 to 200 seconds on three busy cores.

| Bug | Release | Runs | Result |
|---|---|---|---|
| 2332 | 3.9.2 | 164 | Found in run 5 |
| 2872 | 3.5.9 | 82 | Found in run 8 |
| 4269 | 3.7.0 | 52 | Found in run 11 |
| 4712 | 3.9.2 | 164 | Not credited. Its symptoms are those of Z2 and Z6, so it needs a control with only that fix |
| 3642 | 3.6.2 | 40 | The campaign [ran out of heap](bugs/old-netty-retains-incarnations.md) |
| 4925, 2778 | 3.9.3, 3.5.4-beta | None | The adapter builds for them, but no campaign ran |
| 2080 | 3.5.2-alpha | None | That release has no `getQuorumPeer` to override, and no `ZooKeeperAdmin` |

Only storage bugs have masks, and all divergences share three signatures. So Z6, which every release has, will hide 4712 and 4925 in a report
even when a run meets them. [Later work](server-faults.md) separated them.

## The deciding case

`examples/retained-voter.yaml` without second crashes made 1,932 runs in 80 seconds, none inconclusive; the limit ended it in the second of three profiles.
Under its `portable` disk model, 348 violated. ZooKeeper syncs no directory, so B often cannot restart, and from the snapshot's sync on it can return with the
new data and the old voters. The table also showed "joint A,B,D -> A,B,C": the adapter had reported an older proposal, which ZooKeeper ignores.
