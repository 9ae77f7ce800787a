# The cost of one run on threaded libraries and whole servers

## Problem

Release 0.4.0 spent 7.0, 3.8 and 4.0 times the library's own work on a warm run of Ratis, SOFAJRaft and Kafka. The goal was 2.5.
A run of `raft-server` took 1.4 CPU seconds. [Triage](real-bugs.md) is a separate matter.

All figures are from JDK 25 on one core of a busy virtual machine without performance counters. A search ran on one thread without
shrinking, under async-profiler. A share is of the whole process in the profile before the change. A ratio is of two variants that shared one core.

## Busy loops

The median was not the problem. Two of 204 runs of Ratis took 34 s and 13 s, a fifth of the search, although they had only 200 and 6,796 events.

**Across threads.** In the first, a log appender failed and started its successor without end. The scheduler delayed such a node after each
1,024 slices, but any event of any thread reset that delay. So 171,000 slices ran in 5 ms of virtual time.

| Option | Result |
|---|---|
| Bound the work of attribution's replays | Not built. Shrinking and first executions meet the same loop |
| Do not reset the node's delay | Not built. Each timer and message still gives the loop 1,024 slices |
| Count the handoffs since a timeout, a message or an event, and pass the count on with each wake-up | Chosen: `HandoffChain`. Only the loop's threads wait. It replaces the node's delay |

A finite chain is slowed too, so a stall that follows is confirmed at processor speed, as for [any long loop](long-loops.md).
So is [a failure](long-loops.md#a-failure-after-a-slow-loop).

**In callees.** In the second, `StateMachineUpdater.run` looked like a computation and got 40 million units. A unit counts only the loop's own
body, whose callees had dozens of preemption points. Such a loop now also loses its processor after 2 million points.

The two loops took about 18 s and 15 s of a cold process before, and 1.7 s and 1.2 s after. That includes the cheaper log and points below.

**The opposite mistake.** Three of about 5,000 runs of `raft-server` took over 400 s. After a long partition, a worker had thousands of queued
messages. It records no event and reads the clock for each, so it was taken for a wait, and got about five messages for each 200 ms.

| What could show that it works | Why not, or why |
|---|---|
| It takes an element from a queue | A task that submits itself again would never be suspended |
| It wakes another thread | So does a loop that spins and notifies |
| Its node has read bytes from a socket since it last blocked | Chosen. The credit grows with the backlog, up to 40 million units. Without that limit, a transfer of 20 MiB let a spinning thread take 12 CPU seconds |

With only that change, one of the three runs passed in 48 CPU seconds of a cold process. The other two were not repeated.

## Changes that keep every trace

| Change | Share before |
|---|---|
| A log that nobody reads is not formatted. An exception is still printed if that runs library code | 13% of one search on Ratis, nearly all in the first loop above; 1.4% of another; 3.8% on ZooKeeper |
| The sandbox references the array of static fields, and a holder is a copy of a prototype | 11.3% on `raft-server`, 3.9% after. Its search took 0.95 with the other early changes |
| No exception for `exists`, `isDirectory` and `createNewFile` | 1.5% to 3% |
| A store into a mapping skips equal bytes, and compares only its range | 2.6% on Kafka |
| A mapping keeps no copy of its trailing zeros | 3.3% on Kafka, 0.6% after; both without the JVM's own threads |
| Host names are parsed once | 2.3% on ZooKeeper, 0.3% after |
| Ratis's codec looks up each class once in an incarnation | 0.9% of one search, 0.1% after |
| A preemption point computes its identity only for a switch | About 2.5% on Ratis |
| Resource lookups are cached; RocksDB's option names need no regular expression | 1.4% and 1.2% of a sweep on SOFAJRaft, without the JVM's own threads |
| A file's hash is remembered | 5.5% of a sweep on Kafka, likewise |
| A constructor reads a plain field, not an atomic variable | At most 5% of the bytecode that C2 inlines on Ratis |

## Final reads

At claim level `CLIENTS`, the checks at the end of a run took half of a first execution of `raft-server`. They read every key through every voter and
every bare majority, and made 3,960 of 6,433 and 6,507 of 7,324 operations in two runs. Fewer reads would weaken the check.
A window of 16 reads instead of 4 lets the server batch them: 75,000 events instead of 107,000 in 18 such steps, and 0.93 of the first executions' time.

## Recoveries of a sweep

Only the runs of one task had shared recoveries, because a recovery depends on its start time. In eb90c3f0 it started at the next full minute, which is
a longer downtime. It was then taken for a function of its disk's content and of the modification times that it reads, and one cache served all threads.
Half of Kafka's recoveries read such a time.

| `examples/retained-voter.yaml`, with the cache against without it; one pair each | Ratis | SOFAJRaft | Kafka |
|---|---|---|---|
| Runs | 200 | 800 | 260 |
| The whole process, of which the compilers take a third | 0.97 | 0.91 | 0.85 |
| The second half of the runs | 0.94 | 0.88 | 0.73 |

The results of all runs had equal digests.

**The cache was removed**, because a sweep [skipped crashes that fail only after a short downtime](bugs/sweep-recovers-a-minute-late.md).
A key with the exact start time was not measured. It would still depend on the order of tasks: the hash of the bulk data that a recovery writes
comes from the history of the disk that was recovered first. Each task shares recoveries as before.

Generated runs share nothing: each has other bytes.

## Rejected

| Option | Result |
|---|---|
| Forbid the inlining of the sandbox's hooks | The compilers take 0.84 to 0.88, and the simulation 1.05 to 1.10. That gains 4% in the first two minutes, and loses later |
| Smaller rewritten code in general | A wrong guess. C2 compiled 4,254 methods in 20 runs of Ratis, and no kind of hook was more than 5% of their bytecode |
| Netty without pools and leak detection in `raft-server` | 1.05 of the first executions' time |
| A step-down wait of 200 ms for Ratis, not 10 s; also shorter timeouts of requests | 120 and 130 writes timed out despite a connected quorum, against 127 |
| Shorter timeouts for steps that cannot succeed | Not built: see below |
| End a wait after some hundred elections | Not built. One stall of Ratis elects 3,000 leaders in its 61 s, and took 4, 26 and 52 s in 3 of about 290 runs. But a library may still leave such a storm in time |
| Reuse the memory of mappings | Not built. Allocation and comparison still take 9% of the simulation on Kafka, but a second unmapping of a stale buffer would end another mapping |
| Share the server's JSON mapper between nodes | Not built. It takes 4% on `raft-server`, and its class also writes the checked files |

**Idle time** is mostly not in `wait` steps, which take 3% to 14% of a first execution. It is in writes that time out after eight election timeouts: 25% of the
awaited ones on the bundled library, 27% on SOFAJRaft and 35% on Ratis. They take a fifth to a third of a first execution. With 10% of messages lost, 58% to 71%
time out. Only about a fifth of the timeouts on the third-party libraries had no connected quorum, so ending those early would save about 3%.
It would also change the replay of every stored finding.

## Result

The goal was missed. Release 0.4.0 and 99fea879 ran alternately with the seeds 7101 to 7103, each for 190 CPU seconds, of which the last 80 were profiled.
The roofline is the library's own time in first executions and probes. Up to 23% of the samples had a truncated stack, and were divided like the others.
The two builds generate different schedules, so the times also compare their generators and their triage.

| A warm run | Ratis | SOFAJRaft | Kafka |
|---|---|---|---|
| 0.4.0, ms | 942, 837, 980 | 583, 476, 424 | 355, 443, 397 |
| New, ms | 841, 1,267, 597 | 356, 346, 393 | 353, 355, 368 |
| 0.4.0, over its roofline | 7.2, 6.2, 6.4 | 2.2, 2.5, 2.2 | 3.9, 4.4, 4.4 |
| New, over its roofline | 7.4, 8.4, 6.4 | 4.7, 5.2, 4.9 | 3.3, 3.6, 3.8 |

SOFAJRaft's ratio rose although its runs are cheaper: the native RocksDB of 0.4.0 counts as the library's work, and the emulation as the checker's.
On Ratis, confirmation and attribution take 29% to 42%, and single runs decide the mean. With seed 7102, a run of 472 events took 28 s, because a replay
of its attribution went on into a stall. The rest is flat on all three: the largest item is the JVM's capture of stack traces, at 4% to 8%.

`raft-server` and ZooKeeper did not become several times cheaper. The gains above add up to about a tenth on each. Starting nodes for probes takes over a fifth
of a search on `raft-server`. On ZooKeeper, 174 of 182 runs end at a known bug, and confirmation and attribution take over a quarter.

Nothing was changed for full-size runs of Ratis, whose largest item is the library's own MD5, at 15%. The bundled library's default campaign has no item
of the checker above 2%; its slowest 1% of runs take a fifth of its time.
