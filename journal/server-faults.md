# Faults and signatures for servers with opaque streams

## Problem

Campaigns were credited with 3 of 8 [fixed ZooKeeper bugs](zookeeper.md#fixed-bugs-of-older-releases), and missed one of the ten
[planted server bugs](blind-server-bugs.md) even with sight of it. All eight ZooKeeper bugs were read before this work, so nothing here is a blind score.

## What each miss lacked

| Miss | Cause | Change, for every target with sockets |
|---|---|---|
| 3642 | A short isolation loses nothing on TCP. A script that isolated a node for 12 writes never started an install, in 6 runs | Half of the generated isolations also reset the connections |
| 3642 | Races waited for chunks, votes and appends, which such a server never reports, and then hit an idle cluster | They count storage calls or writes to sockets (`message`) |
| 3642 | A reset by the receiver drops the last write too. A script with it hit the bug in 1 of 6 runs | An interrupted catch-up is usually reset by the senders |
| 4925, 4712 | A node must pass on what it has just caught up, or have a backlog when its role ends | One minority after another is isolated, with writes in flight |
| 3642, 4712, 4925 | They shared a signature with bugs that every release has | The signature names the node's last restart, truncation or install |
| 2778 | No campaign had run. The window is between two monitors | A thread stops there if the node has taken both in the reverse order. This applies to every threaded target |
| `abandoned-connection-returns-to-pool` | Every connection resumed within half an election timeout of a heal | `network.backoff` |

My first guess was that campaigns never reached 4925. They did: before any change, 67 of 700 runs on 3.9.3 had its symptom, and 57 with the rotation and
the counted writes. So those two gained nothing for that bug. It lacked a control. Likewise, 3.9.2 had the symptom of 4712 in 12 of 500 runs before the signatures changed.
The other changes were measured only together.

## Backoff

| Option | Result |
|---|---|
| A longer cap for every connection | It slows each steered election, and a wait could outlast the end of the faults |
| Omit retransmissions at random, more often the longer the stall | Chosen, in a quarter of the runs. It needs no state, and ends with the faults |

The planted bug was then found in run 22 with seed 550231, after 144 CPU seconds. That is one detection, with all changes together.
The unpatched server passed 300 runs with seed 91, in 591 CPU seconds.

## Signatures

| Option | Result |
|---|---|
| Whether the run had any crash before | Most runs have one, so nearly all findings would stay in one class |
| The node's last change of history | Chosen. For an applied command, only a change since its last new command counts |

A bug appears in its own class, and by chance in others. On 3.9.3, the findings grew from 34 in 700 runs to 41 in 400. Targets whose messages are
decoded keep their signatures, since users have muted those.

## The control

| Option | Result |
|---|---|
| Replay the violating runs on a build with the one fix | The fix of 3642 reloads the data, which shifts all later timing. 36 of 59 replays differed, and 26 of those still violated |
| `check FINDING --against FIXED` | Stopped after 5 minutes and 1,076 comparison runs |
| The same campaign on the fixed release | Chosen. It must show the pattern in no run, or in fewer by Fisher's test at 1% |

The fixed release has other fixes too, so a pattern that names only a symptom may count another fixed bug. That applies to 3642, 4712 and 4925.

    benchmarks/version-pairs/compare zookeeper --runs 400

Each campaign took 390 to 600 CPU seconds. I wrote the patterns of 3642, 4712 and 4925 with sight of the faulty releases' findings at seed 1.

| Bug | Release | Runs of 400, seed 1 | On the fixed release | First run |
|---|---|---|---|---|
| 2778 | 3.5.4-beta | 34 | 0 | 9 |
| 2872 | 3.5.4-beta | 2 | 0 | 90 |
| 3642 | 3.6.2 | 3, not credited | 1 | 49 |
| 4269 | 3.6.2 | 40 | 0 | 5 |
| 2332 | 3.9.2 | 63 | 0 | 4 |
| 4712 | 3.9.2 | 5 | 0 | 73 |
| 4925 | 3.9.3 | 33 | 5 | 27 |

The adapter then also counted an install as unfinished if its snapshot was saved and the connection failed next. It no longer does, and the reset by
the senders came after these campaigns.

Four campaigns were then repeated with seed 2. Those on 3.9.2 and 3.9.4 were stopped after 400 and 368 runs, and counted by their findings' ids.

| Bug | Runs | On the fixed release |
|---|---|---|
| 3642 | 3 | 0 |
| 4269 | 32 | 0 |
| 2332 | 63 | 0 |
| 4712 | 2 | 0 |

The pattern of 4269 missed its finding there, since it also required a message. It now names only the signature.
The counts of 2872 and 3642 are too small for significance. The stack of one finding of 3642 fits its mechanism: a serving follower writes its log after an unfinished install.

2080 is not scored, because the adapter does not build for 3.5.2-alpha.
