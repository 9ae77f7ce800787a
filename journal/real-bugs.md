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

## Result

The goal was missed. Against 734ee00f, with seeds 101 to 103 and a cap of 240 s, the scored half took 0.93 of the CPU time, with 43 of 66 detections against 42.
The tuning half took 0.83. R16, R24, K16 and K22 were not found by the new build; R12, S14 and S32 were new.
With `--fail-fast`, the ratios were 0.28 on Ratis, 2.0 on SOFAJRaft and 0.56 on Kafka.

A campaign's first 64 runs, which have one race, have no I/O errors. That may be why S8 took 5.6 times as long. The guess comes from the scored half, so
those runs stay until the tuning half has decided it.
