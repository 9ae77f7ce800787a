# The deciding case on 32 cores

## Problem

`check examples/retained-voter.yaml --target ratis` was stopped after 330 s and 6,929 CPU seconds, with 21 of 32 cores busy.

## Size

With seed 1, Ratis has 163 crash points in the three profiles. With their classes of loss they give 11,374 first crashes, of which 8,469 repeat an
earlier disk. One thread ran a random fortieth, with its second crashes, in 58 CPU seconds. So the whole sweep needed about 2,300, and
the rest was contention. My first guess had been too many second crashes.

## Contention

On three cores, the cause was 2.6% of the profile. A wall-clock profile on 32 cores showed it:

| Cause | Cost on JDK 25 | Change |
|---|---|---|
| slf4j-simple writes each line under one static lock, and Ratis logs its whole configuration at each start | 80% of the runs' time | That lock no longer excludes other runs. It guards only the console, and each run has its own |
| The watchdog read a `ThreadInfo` of each run ten times a second, and each read stops the JVM | 3 of 70 s on Ratis, 4 of 25 s on jgroups-raft | It reads one only if the thread waits, or after five minutes |
| `InetAddress.getLoopbackAddress` enters a monitor | 9% of the runs' time on jgroups-raft | A constant |

Before, Ratis made 2,213 runs in 60 s. After, it made all 17,063 in 61 s. JDK 17 also needed [cheaper switches](platform-thread-switches.md).

| Other option | Why not |
|---|---|
| Log only warnings on Ratis | It would save 7% more, but the logged `toString` calls have preemption points, so stored races would shift. Another adapter would meet the same lock |
| A class loader for each thread | Not needed. jgroups-raft runs on 32 threads, with the same counts of runs and violations as on one |
| Reuse recoveries in attribution, which is half of the sweep | On a sample: 46 CPU seconds with the last recovery, 45 with 8, 41 with 64. That is close to the noise |
| Reuse recoveries between runs | A fingerprint hashes bulk data by the identity of its write, so it is valid only within one run |
| Skip the first crashes whose disk repeats | The peers and the messages in flight differ |

## What counts as equal

A second crash got a cluster run only if its recovery left another state or other file sizes. Equal sizes do not prove equal bytes, so the
comparison now includes a hash of the content. On a tenth of Kafka's sweep, that raised the cluster runs with two crashes from 393 with the audit to 540 without
it; SOFAJRaft's and `raft`'s did not rise. The second crashes after a repeated first disk were in no count, and now count as skipped.

Running every distinct second disk in the cluster would need no comparison at all. By the samples, it adds about 60,000 runs on Kafka and 3,500 on
`raft`. It was not built.

## Seeds

With each of the seeds 1 to 30, the three runs without a crash pass on Ratis, SOFAJRaft, Kafka and MicroRaft. On jgroups-raft, 10 seeds leave a profile
unswept. With three of them, its run stalls without any crash. With seven, `elect: A` fails. [sweep-timings.md](sweep-timings.md) has the causes and the fix.
