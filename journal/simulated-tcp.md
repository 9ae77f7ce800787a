# Simulated TCP

## Problem

A library had to accept its adapter's transport. Its own transport was never checked, and a trial as a new user could not start
ZooKeeper, Aeron or Berkeley DB JE.

## The prototype

A prototype of 2,100 lines without tests ran unmodified ZooKeeper 3.9.6, Netty 4.1.137 and Ratis 3.3.1 with gRPC. For 1,000 runs
of three voters, 30 writes and two crashes, on one core of a shared machine, twice each:

| Target | JDK | Simulation CPU a run, last 100 | Process CPU |
|---|---|---|---|
| ZooKeeper | 25 | 27, 28 ms | 92, 92 s |
| ZooKeeper | 17 | 74, 88 ms | 143, 145 s |
| Ratis, the adapter's stand-in for gRPC | 25 | 29, 23 ms | 104, 110 s |
| Ratis, real gRPC | 25 | 70, 72 ms | 262, 262 s |

The stack took 2% of the profile on Ratis and 6% on ZooKeeper; the rest is gRPC itself. So sockets are an option, and an
adapter's own transport stays the cheaper choice, with more rules.

## Design

`tcp` is the kernel, and knows no JDK socket class. `sockets` is the JDK's layer on it: its state checks, exceptions and interrupts.
`TcpTransport` connects the kernel to the run's links. `Socket` and `ServerSocket` are subclassed and every method is overridden,
because their internals differ between JDKs; what still reaches the `SocketImpl` is an escape. A wake-up never suspends its
caller, who may hold a real monitor of the JDK's channel classes.

Each difference from Linux can be a false alarm. Reading the prototype against Linux and the JDK gave these changes:

| The prototype | Effect | Now |
|---|---|---|
| No zero window probe | A blocked writer never learned that its peer had lost power | Probes, and keepalive |
| A full accept queue refused connections | Linux drops the SYN | It is retransmitted |
| A connection was queued at its SYN | A server accepted it through a one-way partition | Three segments |
| Buffers from 16 KiB | A program could block where Linux would not | From 128 KiB |
| No lock for blocking writes | The bytes of two threads could interleave | A lock. Its test also passes without it, since the first waiter wins each wake-up |
| Resets were retransmitted | No half-open connection after a partition | They are lost |
| A registered channel closed at once | The JDK keeps its port until the next selection | The same |
| `duplicate_percent` meant resets | They could not be shrunk to one | The step `reset_connections` |

## Comparison with real loopback

Of the first 43 programs, 39 gave the same results on JDK 17. Two differences had one cause, which I had not expected:
`Socket.close` shuts the output down first, so the peer of a socket that is closed with unread input sees the end of the stream,
and no reset. A channel does not. In the other two, JDK 17 differs from 25: the exception of `accept` on a closed channel, and
`isClosed` after a refused connect. The simulation follows 25, and the programs compare what both have in common.

Loopback cannot show partitions or power losses. Those tests state what I know of Linux, and were not compared with it.

## Trials

| Target | Runs | Result |
|---|---|---|
| ZooKeeper, level `LEADERS`, NIO and Netty | 146 generated, 288 CPU seconds | 40 violations, about 7 bugs, no error or inconclusive run |
| The same | 10 seeds on JDK 25, and in reverse order on 17 | Equal events |
| Ratis with gRPC | 13 seeds, likewise | Equal events, after the two fixes below |

I read ZooKeeper's findings in the report only, not against its source. Five are unsynced files or crash windows, and one is an
exit on a commit out of order. An acknowledged write at the index of another is unexplained.

ZooKeeper's indexes need not be zxids, which have gaps: the number of a sequential znode is dense, and fits the present model.
Its adapter is not bundled, because `verify-target` expects it to restore the harness's snapshots, and cannot make node A win an election.

Ratis with gRPC first had six findings that did not replay:

- It sends stack traces, which held the frames of the search. See `bugs/stack-traces-differ-between-search-and-replay.md`.
- After that, only the first run of each JVM differed. The generated `*Grpc` classes were under `sharedClasses`. They build their
  descriptors once, through isolated gRPC code, whose preemption points then ran only in that run.

`verify-target` fails on Ratis with gRPC at the snapshot install. The follower rejects every append with the error of an old one,
which matches finding R21. So CI replays a script instead.

A stall is expensive with gRPC. A later campaign made 21 runs and then spent over 300 CPU seconds in one thread, with the leader
reloading and sending its entries; I stopped it. A socket write is charged as one event, whatever its size, which may be why
no budget ended it sooner. In another seed, the state machine's thread spun for over 190 CPU seconds. Both are unexplained, so no
whole campaign has yet confirmed that every finding on gRPC replays.

## Elections

`elect` drops messages by kind, so on TCP it only waited. It now holds the bytes of the old leader, and those between other nodes
than the candidates. With three voters, another node can still win with a candidate's vote, and a script retries. ZooKeeper
prefers the highest id among equal logs, which no partition changes.

## New addresses

A node that returns at another address could be a step or a setting. A step would need a place in every generator that restarts a node.
The setting `network.new_address_percent` reaches every restart, and draws from a stream for each node and start, so removing steps does not
change the other draws. It shrinks only as a whole. A name resolves to the new address at once: the JDK's cache of 30 seconds is not
simulated, since it only delays a correct library.

## The long stalls on gRPC, again

75 generated runs of the Ratis example on gRPC did not reproduce either spin. The longest took 68 seconds as the first run of its JVM, and the next
longest 14. A socket write is still charged as one event. I left that alone, since no run showed that it matters.
