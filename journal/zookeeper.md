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
