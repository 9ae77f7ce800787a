# Checking servers through their clients

## Problem

Every claim level needed a log index, the checker's state machine inside the server, and a read-back. A whole server offers none of
them. The prototype's ZooKeeper adapter had 375 lines, and its client lived inside a node, so it died with that node.

## The adapter

| Choice | Alternative | Why |
|---|---|---|
| Blocking calls, one thread for each client | Callbacks | Most client libraries block, and an adapter is then two short methods |
| Every exception is an unknown outcome, except `RefusedException` | A result type | The default is sound |
| A call that does not return is left blocked | Killing its process | A late reply still counts, and the library's own retries run. A new process would initialize its classes again |
| `startServer` returns at the end of the local recovery | Guessing that end from idle disks or a bound port | `raft-server` binds before it has recovered. A probe and a cluster must agree on the end, or their findings differ |
| Clients are independent of the claim level | A level that the others include | An adapter with a read-back keeps its own commands, and the clients use other keys |
| The second client process is cut off by `isolate` | A step of its own | Every partition tests both sides, and shrinks as one step |

## The rule

The search for an order came from `raft-server`'s load test. A search at each response is quadratic in a key's operations. So a key
is searched when its history has grown by a sixteenth, and at the end. Every prefix of a linearizable history is linearizable, so a
bisection then finds the first wrong response. The search's own blocking operation was no use for the message: one of its
reductions delays a write until the old value's readers are done, so it names the write, and not the stale read.

I considered cutting a history at a read that overlaps nothing. That is inexact after a delete with an unknown outcome.

## Liveness without indexes

"Every member applies a write" cannot be observed. "Every node answers a read" is false for a server whose followers refuse, and
empty for one whose followers forward. So each voter must serve in a bare majority. Isolating the leader first takes two rounds with
three voters, and lets the final reads reach up to three nodes' states. In a profile of 40 runs, the rounds took 15% of the
samples, and probes 29%. [A blind trial](blind-server-bugs.md) later added reads through each voter.

## Schedules

The existing templates aim at single nodes, because higher levels judge each restart. With them, the mutant `ack-before-log-sync`
took 110 runs. Three further templates in each run put a fault of the leader, or of all nodes, among requests in flight, or
make a majority rely on a restarted node. It then took 4 runs. That is one seed each.

Two more gaps showed when I read the generated steps. They waited for events that such a server never reports, and armed crashes for a
phase that it never enters; both now count storage calls. And no fault outlasted the server's own timeout of 10 s, so
`cancelled-connection-reused` passed 80 runs. An isolation now lasts up to 64 election timeouts.

Default campaigns with `--fail-fast` and seed 1, on JDK 25 and three cores of a busy machine, gave these. The CPU time includes about
30 s of compilation, and the shrinking. I wrote the first six with sight of the checker, and chose the others from the catalogue.

| Mutant | Runs | CPU seconds | Rule |
|---|---|---|---|
| `forwarded-write-repeated` | 12 | 142 | `not-linearizable` |
| `lost-leader-connection-is-refusal` | 4 | 110 | `not-linearizable` |
| `step-down-is-refusal` | 1 | 39 | `not-linearizable` |
| `leader-reads-without-quorum` | 2 | 93 | `not-linearizable` |
| `closed-peer-connection-not-replaced` | 1 | 85 | `no-progress` |
| `cancelled-connection-reused` | 8 | 193 | `not-linearizable` |
| `ack-before-log-sync` | 4 | 95 | `not-linearizable` |
| `snapshot-published-unsynced` | 1 | 119 | `cannot-restart` |
| `log-dropped-before-snapshot-durable` | 5 | 115 | `cannot-restart` |
| `segment-rename-without-dir-sync` | 1 | 113 | `cannot-restart` |
| `old-log-kept-after-install-crash` | 58 | 201 | `node-failed` |
| `leader-counts-own-unsynced-entry` | Not in 64 | 171 | |
| `snapshot-chunk-gap-accepted` | Not in 64 | 204 | |

A further mutant removed the sender's keep-alive, and passed 80 runs. I dropped it: by my reading, a write to a dead connection gets a
reset, so clients see no difference.

## Attribution

A probe runs one node alone, and cannot tell what clients will miss. I considered repeating the run with each lost file role
treated as synced. Any such change shifts all later timing, so a stale read would often vanish too, and be blamed on a sync.
The sub-case only says whether a power loss lay between the write and the read.

So two bugs shared one signature. What clients observe afterwards is sound, and separates more. One replay goes on after the violation: it
writes no more, skips to the last step, and makes the final reads.

| Observation | Signature |
|---|---|
| All final reads find the old value | `write lost`, or `delete lost` |
| Some do | `write missing in some final reads` |
| The node that answered was cut off from a majority | `stale read in a minority` |
| The final reads find the missing write | `stale read in a majority` |
| A refused write is visible | The refusal's message, without numbers and node names |
| A concurrent write has replaced the evidence | The sub-case alone |

I rejected whether the answering node had itself acknowledged the write. With forwarding that is random, so it would only double the findings.

## The control

`raft-server` needed these to run:

| Obstacle | Fix |
|---|---|
| It forwarded with the JDK's HTTP client, which is an escape | It uses Netty, which it already had. A stand-in for that client would have left the real one unchecked |
| picocli creates a `Path` by reflection | The adapter starts `NodeProcess`, below the parser |
| `unix:ctime` | The simulated disk returns the modification time |
| Netty 4.2 searches its stack for `<clinit>` | [Fixed](bugs/moved-static-initializer-has-another-name.md) |

Its first 100 runs found [a bug of the server](bugs/torn-state-file-prevents-server-start.md). After that fix, two default campaigns
passed 633 and 736 runs in 1,013 and 867 CPU seconds, so 100,000 would take about 40 core hours.
The profile is flat: each incarnation's static initializers take 11%, and
reading `cluster.json` another 11%. A campaign of 12 runs had one digest on a fleet with JDK 25, and in one process with JDK 17.

## Berkeley DB JE

I adapted JE 18.3.12 in about 80 lines, with a socket server around its API. I wrote the checker's side too, so this is no trial of
the manual. Four things blocked it:

| Obstacle | Fix |
|---|---|
| It always opens a `FileHandler` | That writes to the node's log |
| Its watch service | JE's own `je.log.detectFileDelete=false` |
| It refuses a peer whose clock differs by seconds | `needsSynchronizedClocks` |
| Runs differed, and it flooded the console | Each process has its own `java.util.logging` loggers. JE adds a handler only to a logger that lacks it |

It then passed `verify-target` with four generated runs. A campaign of 24 runs had no error, and three findings, which I did not read
against JE's source. One is an acknowledged write that a later read missed. Another is an exception that my adapter should have handled.

A later model tester wrote another adapter of 208 lines against the unpacked release, from the manual and the API's signatures. It had read this section's four obstacles.
`verify-target` passed at the first attempt. Two campaigns of 300 runs on JDK 25 had no error and no inconclusive run: one with `--strategy random --seed 774401`,
and one with `--seed 774402`, which took 913 CPU seconds. Neither had a third with commit 5e01b53f and `--seed 774403`.

154, 156 and 172 runs violated, with 21 or 22 findings. The most frequent of the first two campaigns is JE's own: after a power loss, the master still holds the replica's half-open connection,
and the replica's next start fails in the handshake. The others were not read against JE's source. Some probably come from the adapter, which forms the group under faults.
One finding showed [a wrong description of a power loss](bugs/half-open-power-loss-reported-as-kill.md).
