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
not show. I guess that the probe is judged against a history that was saved only after the crash point, but did not check.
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
- Z9 and Z7 share the signature `Error in ServiceUtils.static`, because a signature omits the exit status.
- Two stalls were not traced to the end: those whose signatures name `NIOServerCnxn.readLength` and `QuorumCnxManager.initiateConnection`.
  Both occur during a voter change. The first name comes from clients that call a server without a leader.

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
even when a run meets them.

## The deciding case

`examples/retained-voter.yaml` without second crashes made 1,932 runs in 80 seconds, none inconclusive; the limit ended it in the second of three profiles.
Under its `portable` disk model, 348 violated. ZooKeeper syncs no directory, so B often cannot restart, and from the snapshot's sync on it can return with the
new data and the old voters. The table also showed "joint A,B,D -> A,B,C": the adapter had reported an older proposal, which ZooKeeper ignores.
