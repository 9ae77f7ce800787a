# The warm path of the simulator

## The problem

Small schedules should take 0.67 of the time of release 0.2.0. With the [cheaper disk](disk-speed.md) they take 0.90.

## Where the time goes

5,000 frozen small schedules on one core, sampled with async-profiler, by the innermost frame of the project:

| Part | Share, % |
|---|---|
| The library | 21 |
| JIT; collector and the rest of the JVM | 14; 4 |
| Disk | 13 |
| Executors and event queue | 9 |
| Cluster, storage interception and file roles | 5 |
| Model | 5 |
| State machine | 3 |
| Threads | 3 |
| Trace digest and hashes | 3 |
| Network; recorder | 1; 1 |

The simulator's most expensive method takes 1.6%. Removing the executors, queue, interception, model, network and recorder entirely would give only 0.79.

## What was tried

Both versions shared one core, so that both saw the same load; repeated ratios then agreed within 1%. All digests stayed equal.

| Change | CPU ratio |
|---|---|
| Together: one read of the thread's CPU time for each hand-off, not two; a cache of the last path's role; a loop for an exception's causes; an eighth of the stack-depth checks | 1.02, 1.01, 1.02 of the threads' time. The first also makes parking count. Only the last was kept, for the deeper recursion limit |
| A young generation of 16 MiB | 1.03 |
| Stack traces of at most 24 frames | 0.99 |
| C2 thresholds at 4, 2 and 1 times the JDK's default, not 10; 5,000 small schedules | 0.96, **0.88**, 0.90 |
| 2 times; 3,000 small schedules, 3,000 default runs, 600 default runs | 0.97, 0.96, 0.97 |
| 2 times; six easy mutants with `--fail-fast` | 1.09 to 1.27 |
| On separate cores, 8,000 default runs: the JDK's default inlining; the serial collector with 96 MiB | 1.20; 1.11 |

Each JVM option was measured once. Lower thresholds pay from about 600 runs on, because hundreds of lukewarm methods leave their profiled form sooner.

Not built: letting a pooled thread continue the event loop, which would remove most hand-offs (about 4% of a default campaign, and none on JDK 25). A suspended task
would then hold the stack on which a step waits.

We concluded that only fewer events and storage calls could reach the goal. That was wrong: see [many small removals](small-removals.md).
