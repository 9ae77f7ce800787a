# The third night

## Question

The [second night](where-the-time-goes.md#the-second-night) had its report 123 s after its limit, with 5 errors and 12 inconclusive runs, on 496 workers.
Since then a run costs less, slow runs are bounded, and the client [downloads while the campaign runs](incremental-download.md). Each change was measured on one machine.

**Does a night on Ratis now have no error, no executor killed for its memory, and its report within 2 minutes of its limit, while machines fail?
And how far is it from the hardware's limit?**

One machine cannot answer that:

| Unknown | Why it needs many machines |
|---|---|
| Errors and the slowest run | The last night had one error in 160,000 runs, and one run of over 120 s in 130,000. A handful takes over four hours of 32 cores |
| The required runs | `examples/nightly.yaml` requires 2,000,000 runs and 200,000 full-size ones, which no night on Ratis has made |
| The cold start | It took 10 and 20 s for 496 workers. It is not measured for 1,000 |
| The ledger, the merges and the download | Their load was only emulated, with copied results and without a network |

The target is 1,000 workers, so the test takes as many as are available, for 20 minutes.

## Setup

`check examples/nightly.yaml --target ratis --seed 20270114 --time-limit 20m`, once, on cd485650, with JDK 25 and TLS.
**1,000 machines were again not available, so it had 496 workers.** A worker had 1 core and 4 GiB, and each of three coordinators 4 cores.
The machines were virtual, and their traffic went through tunnels on their own cores. They took 0.56 to 1.77 of the median time for a fixed loop.

`benchmarks/fleet-time` records where the time goes, and `benchmarks/fleet-record` compares the acknowledged results with each replica.
Times count from the first task. No run starts after 1,080 s under this limit, and a run that is still open at 1,260 s becomes an error.

Every planned fault happened:

| Time | Fault | Effect |
|---|---|---|
| 140 s | The leader was paused for 30 s | The longest idle time of a worker was 4.7 s; the goal is 5 s |
| 230 s | 25 workers were paused for 40 s | Their 25 attempts were cancelled |
| 320 s | 25 other workers lost power, and restarted after 20 s | Each ignored its damaged `revisions` file, and went on |
| 420 s | A follower was killed, and returned with an empty disk | No worker waited over 0.5 s |
| 583 s | The leader lost power, and restarted after 20 s | The longest idle time was 1.8 s |
| About 1,060 s | The same 25 workers lost power again, and restarted after about 15 s | As before |

## Result

**The night had no error and no executor killed for its memory, and its report came 52 s after the limit.** It took 4.1 times the hardware's limit; the goal is 2.
It had 33 inconclusive runs, and its last run ended only 17 s before the deadline.

| Measure | Result |
|---|---|
| Wall time | 1,252 s until `check` had written its report. The goal is 1,320 s. The ledger had the verdict at 1,247 s |
| Work | 1,437,498 runs, 210,143 of them full-size; 349 findings; no error and 33 inconclusive runs |
| The hardware's limit for that work | 305 s, so the night took 4.1 times its limit, and the search 3.6 times. Ratis's own code in first executions and probes took 30.4% of the executors' 138.6 CPU hours, by the profiles of 25 workers; that is divided by 496 cores |
| Start and jar download: 50% / 90% / all machines done | 12 / 15 / 15 s |
| Search | 1,084 / 1,085 / 1,243 s |
| Shrinking and confirming, beside the search | 488 / 992 / 1,099 s |
| Last merge and report, on one machine each | The merge took from 1,243 to 1,247 s, and the client then 5 s. In all, it downloaded 1.6 GB of `runs.ndjson` and 353 MiB of findings |
| A run: median / slowest 1% / slowest | 0.19 / 2.3 / 311 s |
| A search task | 8.5 / 38 / 319 s |
| A triage task | 3.5 / 30 / 75 s |
| A merge | 0.6 / 2.2 / 7.8 s |
| A request with a result or for a lease | 29 / 382 / 3,373 ms. With heartbeats, 533 of about 993,000 requests failed. Another 28,671 had failed before the campaign, while the coordinators started |
| Workers' cores until 90% were done, at 1,085 s | Computing 97.8%, sending (interrupts) 0.1%, waiting for the disk 0.0%, stolen by the host 0.5%, down 0.4%, idle 1.2% |
| What they waited for, as a share of that time | Jars 0.8%; the ledger's answer 0.4%; other transfers 0.2%; a task 0.1% |
| A worker's traffic | 48 kB/s received, 8 kB/s sent, 364 kB/s on its disk |
| The executors' computing | First executions 66%, probes 14%, JIT 7%, confirmation and attribution 7%, GC 4%, shrinking 0.5%, merges and other 1%. 17% of the samples had truncated stacks, and are divided like the other Java stacks |
| Computing beside the executors | The workers' own JVMs 2.6%, confirming JVMs 0.4%, all else 2.3% |
| Wasted | 0.3% of the time was in attempts without a stored result. No executor was killed for its memory, and the largest had 2,548 MiB. No attempt exhausted its heap. 32 were cancelled: those of the paused workers, and 7 second attempts of triage tasks |
| Each coordinator | Computing 20% to 23%, interrupts 3%, waiting for the disk 2% to 3%; it sent 8 to 16 MB/s. The host stole 6% to 7% of its cores |
| Why the last were last | More work. The last task computed at 100% for 251 s in one run, on a machine that took 1.20 of the median time for the loop. The seven before it ended between 1,096 and 1,102 s; one was a triage task, and the others had started 3 to 4 s before the search stopped |

`benchmarks/fleet-record` found all 56,963 acknowledgements of results and merges on each replica, none stored twice and none in conflict.
Nobody has judged these findings for false alarms.

The night met the required 200,000 full-size runs and situations, and 16 repeated runs gave the same trace. Its check `runs` is inconclusive for three reasons:
the configuration requires 2,000,000 runs; 33 runs are inconclusive; and probes in three runs showed a further violation that no later run reported.

## The three nights

Each had 496 workers. A core-hour is the workers' wall time while runs could start.

| Figure | First night (0.5.0), 600 s | Second night, 1,080 s | This night, 1,080 s | Its first 600 s | Its first 840 s |
|---|---|---|---|---|---|
| Full-size runs a core-hour | 537 | 939 | 1,412 | 1,644 | 1,744 |
| Small runs a core-hour, with the large ones that missed full size | 3,400 | 4,387 | 8,248 | 5,946 | 6,323 |
| Findings | 231 | 290 | 349 | | |
| The executors' CPU time over Ratis's own work | 3.3 | 3.3 | 3.3 | | |
| Runs of over 120 s | 82 of 328,128 | 6 of 793,435 | 4 of 1,438,638 | | |
| Errors, and inconclusive runs | 6, and 35 | 5, and 12 | 0, and 33 | | |

At about 840 s this night had its 200,000 full-size runs, and from then on enlarged 1% of its runs instead of a quarter. So its whole rate understates the full-size runs and overstates the small ones.
The last two columns count the runs of the tasks that had started by then. Against the first night, the full-size rate is 2.6 times over the whole night, and 3.1 times over the same 600 s; there the small runs' rate is 1.7 times.
The nights differ in seed, schedules and machines, so that is no controlled comparison. The full-size runs also [differ](full-size-attempts.md): most now have their reads masked, and the full-size profile has 500 operations, not 900.

**The search's CPU time is 3.3 times Ratis's own work; the goal is 2.0.** That is counted as `benchmarks/fleet-time/search-rate` does, without shrinking and merges. [Release 0.5.0 on three workers](profile-of-0.5.0.md) had 3.6.
The ratio in the table did not move, because Ratis's work fell as much as the checker's: from 188 ms a run in the second night to 106 ms, and all else in the executors from 441 to 242 ms.

## The inconclusive runs

None was full-size. Each of the 33 seeds was replayed on one machine, and gave the night's trace digest.

| Runs | Kind | Cause |
|---|---|---|
| 30 | `a node fails only if the simulation slows down a loop in GrpcLogAppender.run` | The failure does not recur with the loop at processor speed, and `SlowLoopCheck` takes the loop for a finite computation. In 21 runs, Ratis closed the server in `StateMachineUpdater.stop`; in 7, a recovery threw; 2 had an `AssertionError` in `RetryCacheImpl` |
| 3 | The seed replays as a pass | The report has no message for them. By `ViolationReview`, such a run had a probe whose violation the same crash in the whole cluster did not show. Each also reported `saved-entry-lost: configuration-replaces-command`, as 5,274 runs did. That rejected event [stayed in the history](bugs/rejected-configuration-condemns-probes.md) by which the probes were judged |

That loop [spins until a heartbeat is due](bugs/repeated-waits-exhaust-the-loop-budget.md), and the failures include wrong checksums, missing files and gaps in the log, which findings of this night also show.
So the 30 are probably real failures that any other timing hides. That was not verified. The wait was misjudged because [it was preempted](bugs/preempted-wait-makes-failure-inconclusive.md).

## The audit

The summary counts 34,600 `audit_differences` in 1,185,144 audited probes. Outside a sweep that is no disagreement between two answers. Each small run probes one point that the sample of contexts left out,
and a difference is such a probe with a state key or a violation that the campaign did not know. A state after a fault that the strategy chose never becomes known, so the count does not fall to zero.

`check --target ratis --seed 7 --time-limit 5m` made 438 runs on two busy cores, with each probe logged:

| Probes | Count | New state key | New violation |
|---|---|---|---|
| Of the audit | 435 | 159, 65 of them after a chosen fault | 5 (1.1%) |
| Of sampled contexts | 17,884 | 4,592 | 178 (1.0%) |

So a skipped point can hide a violation, and in a young campaign it does so as often as a sampled one shows one. That campaign probed 5,763 of 2,327,844 points. Only a sweep tries them all.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| The checker's own work in a run | Workers compute 97.8% of the time, but Ratis's code is 30% of the executors' CPU: 36% of the first executions, and 47% of the probes. JIT and GC take 11%, and confirmation and attribution 7%. Without those, the ratio would still be 2.7. All waiting together is 1.5% |
| The one slowest run | All other tasks had ended at 1,102 s, and the last one at 1,243 s. Three runs took longer than the 180 s between the search's end and the deadline: 311, 251 and 192 s. Had the first started after 949 s, or the second 17 s later, it would have been an error. A rough estimate from these three is an error in one such night of five. A night of six hours leaves 360 s |
| What the slow runs do | Only a few stacks show it. The run of 251 s was twice in `LoopMeter`, under a log appender's reads of the clock. That of 311 s was in Ratis's log and file calls. Neither had ended after 360 CPU seconds of a cold replay. That of 192 s is one of the 30 above. The 75 runs of over 30 s, paused ones included, are only 0.8% of the runs' time |
| Inconclusive runs | 23 in a million, against 15 in the second night; the goal is none. 30 of the 33 come from one loop |
| The required runs | 496 workers made 72% of 2,000,000 runs. At the rate of about 2,100 runs a second after the last required full-size run, they would need 4.5 minutes more |
| A paused leader | One worker was idle for 4.7 s, against a goal of 5 s. The next three waited 3.4 s |
| 1,000 workers | Not measured. With 496, the cold start took 15 s, the coordinators computed at most 23% of the time, and at most 8.5 s passed between two merges |

The report's download and the executors' heap no longer stand in the way: the client took 5 s instead of 41 s, and no attempt exhausted its heap, against 12.
