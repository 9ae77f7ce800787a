# CPU time to the bugs of real libraries

## Problem

All earlier speed work was judged on mutants of the bundled library, which has no threads and no old bugs. A profile of release 0.4.0
on Ratis, SOFAJRaft and Kafka showed a warm run at 7.0, 3.8 and 4.0 times the library's own work. The goal was a third of 0.4.0's CPU time to a bug.

All figures are from JDK 25 on a busy virtual machine, where equal work varied by a third. Variants therefore ran at the same time.

## The benchmark

`benchmarks/real-bugs/run` runs the default campaign on one core, and reads the process's CPU time whenever `runs.ndjson` grows. So one campaign gives the
times of all bugs, and any release can be measured. Model-labelled patterns map findings to bugs. Odd bugs are for tuning, and even ones are only scored.
The patterns of stalls name a mechanism that several bugs may share.

| Alternative | Why not |
|---|---|
| One `--fail-fast` campaign for each bug, with the others muted | 20 times the cost |
| Halves by library | The three libraries that matter could then not all be profiled |

A bug's time includes the triage of all earlier findings. Postponing all triage would cut the score to about 0.4 at once, and give a user
nothing: the report comes after the last shrinking either way. So that was not done.

## Where the time goes

The wrong guess was that the search matters most. It does in a night, but most bugs are found in the first minutes. CPU seconds of one campaign each, before the changes:

| Part | Ratis, 26 runs | Kafka, 118 runs |
|---|---|---|
| First executions, with class loading | 17 | 17 |
| Probes, their confirmation, and attribution | 12 | 33 |
| Shrinking | 49 | 45 |
| Locations and evidence | 28 | 22 |
| The confirming JVM | 43 | 11 |
| Compilers | 65 | 59 |
| The collector, the report and the rest | 22 | 11 |

The second cost is a heavy tail. One of 279 runs of Ratis took 128 of 293 s, and one attribution on Kafka 4.0.0 had not ended after 250 s.

## Changes

A share is from profiles before and after, so it is only an estimate of the gain.

| Change | Its own gain |
|---|---|
| A check for abandoned locks captures each owner's stack once, not once for each waiter | One stalled run of Ratis: from 338 s to about 6 s |
| A loop that has polled for half a virtual second gets a twentieth of its slice | A replay of the run of 128 s: from 140 s to 119 s, with the same digest. This includes the next row |
| Ratis's codec names classes instead of describing them | 0.88 to 1.02 of a search. The codec had 18% of the simulation in one campaign |
| Every run records the context of its violation, so only a violation in a recovery is replayed | Replays had 7% of Kafka's search and 17% of Ratis's; some remain. Signatures are unchanged |
| The trials of a proved hang compare the loop's states after a tenth of the usual time | Each trial of the attribution that had not ended spun for the whole time. That run was not repeated |
| A window that spans incarnations is bisected after four of them | Not measured. It was the first, wrong guess for that attribution |
| A missing sync in a library of over 200 classes takes its suspects from its stack | Locations had 22% of a first finding on Ratis, besides their compilation. In 11 such findings, the first suspect had been a frame of that stack or its sibling |
| The methods of a library are parsed by class, on demand | 1.5 s of a first finding on Kafka, 0.8 s on Ratis |
| With `--fail-fast`, a muted finding is not shrunk | About 5 s for each, on Ratis |
| A campaign's first 64 runs have one race | No gain in the time to a bug: 1.00 on the tuning half, with two seeds. But there were 62 findings against 53, each shrunk in 4.0 s against 5.3 s, and 7 against 14 kept 20 steps or more |
| The runs of a sweep's task share recoveries, by a hash of all bytes | On Kafka's first 100 runs, in tasks of two: 27,346 recoveries against 36,867, and 0.91 of the time |

Recoveries are shared only within a task, because a recovery also depends on its start time. A prototype with one cache for all threads took 0.58 to 0.89,
but [such a cache hid bugs](cost-of-a-run.md#recoveries-of-a-sweep). The first crash of each run is recovered in the cluster too, which audits the shared result.
Generated runs share nothing: their seeds, and so their bytes, differ.

## Rejected

| Option | Result |
|---|---|
| Only the first compiler, for a whole campaign | 13 runs and 6 findings in 231 s on Ratis, against 26 and 13 in 236 s. The machine was busier, but the loss is clear. An earlier measurement had halved the first 10 runs; that gain ends after about 60 s |
| Five times the thresholds of C2; no uncommon traps; less inlining and no escape analysis; no branch profiles | 1.03, 0.99, 0.94 and 1.08, in one campaign of 100 runs on SOFAJRaft |
| In the confirming JVM: no verification; earlier compilation | 0.90 and 0.94 of a replay of 2 s, so about 1% of a campaign |
| One class loader for all confirmations | Not built. It would save a sixth on Ratis, but a finding that depends on a class's first use could then be confirmed |
| Attributing fewer repeats of a symptom | 0.63 to 0.95 of the search, but it lost 5 of 42, 2 of 12 and 1 of 19 signatures |
| A quarter of the probes | 0.55 to 0.87 of the search. It lost 12 signatures and gained 7 |
| Both, for 90 s | Twice the runs, and no more signatures; fewer on Kafka |
| Branching with `fork` | 1.3 to 3.2 times slower than re-execution: 17 to 33 ms for the call, and 27 to 67 ms of page faults. Repeated prefixes are only 11% to 35% of a search |
| The AOT cache of JDK 25 | 0.80 to 0.99 of a cold start, no better than the class-data archive's 0.86 to 0.97 |
| Index files of 4 KiB for Kafka | Not built. Mappings take 13% of its search, but a recovery could overflow such an index |
| Caching the trials of an I/O error between runs | Not built. They take 3% to 5%, and a signature would depend on earlier runs |
| Avoiding the settings that all runs of a frequent bug share | Not built. On Kafka it would apply to K20 and K23, which end 13% of the runs, at about half their cost |

## The second round

Those changes gave 0.93 on the scored half. [Triage in two stages](staged-triage.md) and [steering](known-bugs.md) followed.
These variants ran side by side on a quiet machine, on the tuning half. Differences of 5% are noise.

| Variant, with 7 seeds and a cap of 150 s | Time to a bug | Decision |
|---|---|---|
| No short runs at the start | 1.13 | The 64 short runs stay |
| 256 short runs | 0.96 | Not taken: the leak S9 fell from 4 detections to 1 |
| Masks after one run | 0.94 | Taken |
| Further probes after a run's first violation | 1.00 | |
| 12 probes, not 24 | 0.98 | |

The compilers still take 45 s of a campaign's first 120. On Ratis, C2 compiled 5,698 methods 6,293 times, so deoptimization is no cause, and no method took 1%.
With 5 seeds and a cap of 100 s, a C2 with less inlining and fewer loop optimizations gave 0.95, four times its thresholds 0.97, and both 0.98. None was taken.

## Result

The goal was missed. Commit f5189b2b and 734ee00f ran side by side on a quiet machine with JDK 25.

`benchmarks/real-bugs/run OLD NEW --targets ratis sofajraft kafka --seeds 201 ... 208 --cap 240 --half scored`

| Measure | 0.4.0 | New | Ratio |
|---|---|---|---|
| CPU seconds to a scored bug that either found | 197 | 147 | **0.75**; 0.77 on Ratis, 0.83 on SOFAJRaft, 0.66 on Kafka |
| Detections of 200 | 95 | 126 | |
| The tuning half | 174 | 112 | 0.64 |
| CPU seconds of a whole campaign | 250 | 254 | 1.02 |
| Its runs | 163 | 322 | 1.97 |
| Its findings | 14.9 | 20.6 | 1.38 |
| Findings with at most 15 steps | 79% | 62% | |

The new build never found S6, S14 and S16, which 0.4.0 found with 4, 1 and 1 of 8 seeds. Only the new build found R10, R26, S20 and S32.
S8 takes 2.2 times as long. Seed 205 on Ratis is left out, because one of its two campaigns had not ended when the measurement did.

With `--fail-fast` and the seeds 201 to 205, the ratios were 0.74 on Ratis, 1.88 on SOFAJRaft and 1.06 on Kafka. The goal was 0.5.

The deciding case became slower. It ran once, on 16 cores for at most 170 s. On SOFAJRaft it made 51,314 runs in 1,575 CPU seconds, against 8,244 in 388,
and showed one more rule broken. On Kafka only 0.4.0 ended, and on Ratis neither build did. The cause of the further runs was not examined.

## The third round

S6, S14 and S16 were examined after the result above, so **the scored half is no longer blind** on SOFAJRaft. S6 had [a cause](bugs/frequent-site-takes-all-errors.md).
The first guess, that a mask cancelled its errors, was not needed to explain it. S14 appeared in the first campaign that was looked at, before any change. It and S16 had been missed by chance.
The deciding case has [its own page](sweep-by-recovered-state.md).

Commits 734ee00f and 5903ae31 ran alternately on an idle machine with 32 cores and JDK 25, in three rounds of eight seeds.

`benchmarks/real-bugs/run PROGRAM --targets ratis sofajraft kafka --seeds 9400 ... 9423 --cap 240 --half scored`

| Measure | 0.4.0 | New | Ratio |
|---|---|---|---|
| CPU seconds to a scored bug that either found | 211 | 163 | **0.77**; 0.71 after the first round, 0.76 after the second |
| Detections of 696 | 318 | 414 | |
| The tuning half | 174 | 132 | 0.76 |
| Runs of a campaign | 190 | 301 | 1.58 |
| Its findings | 16.1 | 23.4 | 1.45 |
| Findings with at most 15 steps | 78% | 58% | |

| Bug | Seeds of 24: 0.4.0 | New | Ratio |
|---|---|---|---|
| S6 | 7 | 19 | 0.57 |
| S14 | 3 | 6 | 0.89 |
| S16 | 2 | 1 | 1.01 |
| [S8](bugs/late-error-sites-are-tried-last.md) | 22 | 24 | 1.34 |
| K10 | 12 | 8 | 1.29 |
| K18 | 10 | 5 | 1.27 |
| R28 | 1 | 0 | 1.04 |

The last three were not examined, and chance can explain each. S32 needs the emulated RocksDB, so 0.4.0 cannot find it. Without it the ratio is about 0.82.

`check --target T --fail-fast` ran on one core with the seeds 9500 to 9523. The figures are CPU seconds of all its processes. The goal of 0.5 was missed.

| Library | 0.4.0: geometric mean, median, maximum | New | Ratio of the means |
|---|---|---|---|
| Ratis | 30.8, 24.7, 83 | 16.1, 13.9, 74 | 0.52 |
| Kafka | 30.6, 25.0, 87 | 25.7, 22.5, 79 | 0.84 |
| SOFAJRaft | 20.0, 17.6, 112 | 22.9, 19.5, 73 | 1.15 |

Nothing was changed for it. The earlier 1.88 and 1.06 came from five seeds, and one finding that is costly to shrink multiplies a time by four.
A first finding takes 1 to 20 runs, so little of the time is search that better schedules could save. In two profiles on SOFAJRaft, probes took 23%, the compiler 20%, shrinking 11% and
locations 7%, without the confirming JVM. No single change there gives a half.
