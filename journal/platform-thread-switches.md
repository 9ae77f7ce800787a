# The cost of a threaded run, and of its switches before JDK 24

## Problem

One Ratis campaign of 300 runs took 3,020 CPU seconds on JDK 17 with 22 cores, and 780 on JDK 25 with 10. Before JDK 24, each
simulated thread is a platform thread.

All figures are single executions on three cores of a busy machine, where repeats differ by up to 20%. Trace digests and finding ids were
equal in every comparison, and between the two JDKs.

## Where a thread wakes

I expected needless hand-offs. There were few: a thread already passed the turn directly to its successor, and kept it if it was its own
successor. The cost was in the kernel's choice of a core. It cannot know that the waker is about to sleep, so it wakes the successor on an
idle core. In a virtual machine that takes an interrupt and an exit from the halted state, and the caches there are cold.

One simulation thread ran 1 in 200 first crashes of the Ratis sweep, with their second crashes:

| Variant | Wall seconds | Process CPU seconds | In the kernel | CPU seconds of the runs | Moves to another core |
|---|---|---|---|---|---|
| JDK 17 | 72 | 81 | 21 | 56 | 236,000 |
| The simulation's threads bound to one core (chosen) | 33 | 48 | 9 | 30 | 39,000 |
| The same under `SCHED_BATCH` | 36 | 52 | 9 | 32 | 28,000 |
| The whole JVM on one core | 55 | 55 | 7 | 33 | |
| JDK 25, the whole JVM on one core | 41 | 41 | 1 | 24 | |

`SCHED_BATCH` keeps a woken thread from preempting its waker. It removed a fifth of the context switches and no time.

A fixed core for each simulation would be wrong beside other processes, and in a container with a CPU quota. So the binding lasts 50 ms. Then the
kernel chooses a core for one wake-up, and the other threads follow. The simulation's own thread is unbound after each run, because the threads and
processes that it starts inherit its affinity. The waker must set the affinity, so `Carrier` replaces the JDK's cached pool.

Java 17 has no affinity call. The incubating foreign-function API needs a JVM option, which a JUnit user would have to add, so the calls go through JNA.
A target with `threads=executors` switches rarely, so it loads JNA only after three seconds, and only with several processors.

At first it never did. But on 32 cores, the default campaign of `raft` spent 11% to 21% of its CPU time in the kernel on JDK 17, against 2% on JDK 25.
Four fifths of that were futex calls that pass the turn. The heap was the wrong guess: 8 collector threads, a young generation of 1 GiB and no huge pages changed nothing.
With binding from the start, 6,000 runs took 23.5, 22.9 and 23.5 s in the kernel, against 33.9, 33.4 and 32.3, and 0.91 of the CPU time.

## The futex table

With 32 simulations, 36% of the Ratis sweep's CPU time was still in the kernel, against 19% with one. Since Linux 6.17 each process has its own futex
table, sized by the processor count: 128 slots here, for thousands of parked threads.

| The sample above, on one core | Kernel seconds |
|---|---|
| Alone | 6.0 |
| Beside 4,000 parked threads | 10.3 |
| The same with 16,384 slots (chosen) | 6.0 |

My first trial had 400 parked threads, and showed nothing.

## Other costs

The scheduler's hooks were not the problem that the benchmark of preempted writes suggested. In default campaigns of 160 runs on JDK 25, the
preemption points took 1.9% of the process on Ratis, 4.3% on SOFAJRaft and 1.2% on jgroups-raft. Attribution took 31%, 10% and 41%, and the
optimizing compiler 16 to 19%.

| Share of a jgroups-raft campaign of 100 runs | Before | After |
|---|---|---|
| A stack walk for each `getContextClassLoader`; now one for each incarnation | 3.5% | 0.5% |
| A stack trace of each caught exception, to find static initializers; now the scheduler is asked | 2.9% | 0.0% |
| Two reads of the CPU clock for each task on JDK 17; now one for each thread and run | 2.1% | Not profiled |

## Not built

On JDK 17, switches still take a third of that campaign. Most go to or from the simulation's own thread, which runs the event queue between two
slices. A simulated thread could run the queue itself. But an action that waits for a node would then block on top of a stack that this node
may need, and library frames would appear below the checker's. Only timers are known in advance not to wait.

Static initializers take 17% of a jgroups-raft campaign, mostly the library's own parsing of its class registry at each start.

## A whole campaign

A whole campaign costs more on JDK 17, because each switch between simulated threads is a switch of the operating system.
`check --target ratis --runs 16 --seed 1575347470 --threads 3` ran once on each JDK under `perf stat`, on three cores of a busy machine:

| | CPU seconds | In the kernel | Context switches | Moves to another core |
|---|---|---|---|---|
| JDK 25 | 296 | 7 | 134,000 | 1,400 |
| JDK 17 | 463 | 80 | 10,170,000 | 78,000 |

Both have the same `campaign_digest`.
