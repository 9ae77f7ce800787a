# Choosing a sweep's runs by recovered state

## Problem

`check examples/retained-voter.yaml` took four times release 0.4.0's CPU time on SOFAJRaft, and longer on Kafka. The goal was a third.
All figures are from JDK 25, with the seed 1 unless another is named.

The first guess was that the emulated RocksDB had multiplied the crash points. It had not: the three profiles have 159, and Ratis has 189.
A random 3% of the first crashes, with all that follows them, showed the cause:

| Runs of that sample | SOFAJRaft | Kafka | Ratis, unfinished |
|---|---|---|---|
| First crashes | 95 | 43 | 378 |
| Second crashes | 456 | 945 | |
| [Delayed recoveries](sweep-timings.md#delayed-recoveries), which 0.4.0 lacks | 4,974 | 10,315 | |
| Recoveries alone | 3,809 | 4,952 | 7,143 |

A delay's key was the whole sequence of a recovery's calls. These libraries make about 60 kinds of call, and each second crash leaves another sequence.
Wrong recoveries were delayed and crashed again too, and each such run was attributed.

## The least work

These are the first crashes of the profile `cut-after-joint`.

| | SOFAJRaft | Kafka | Ratis |
|---|---|---|---|
| Crash points | 55 | 61 | 70 |
| With each class of loss | 1,134 | 518 | 4,936 |
| Distinct disks | 230 | 157 | 1,092 |
| Distinct in what recovery reads | 169 | 69 | 891 |
| Distinct states and files after a correct recovery | 13 | 26 | 171 |
| Distinct states: correct, wrong | 9, 2 | 5, 1 | 9, 47 |

A warm recovery alone takes 1 to 2 ms, a run 15 to 20 ms, and an attribution 25 to 50 ms more. So the answer for one crash needs each distinct
disk recovered and about one run for each point: 4 to 10 s for three profiles. Second crashes were the rest: 300 to 1,000 recoveries after each distinct disk.
A cold JVM adds 30 to 50 s.

## Options

| Option | Result |
|---|---|
| Reuse a recovery whose reads match | Not built. It is exact, but by the table it saves only 18% to 56% |
| One cache of recoveries for all tasks | [It hid a bug](bugs/sweep-recovers-a-minute-late.md), and saved 3% to 15% |
| One run for each state | Not built. The peers differ between calls, and leftover files meet the next install |
| **Recover every first disk; run each state at each call, and each content of the files** | Chosen |
| **Second crashes after a set of first ones that covers each pair of a state and a property** | Chosen. 20 to 45 first crashes in a profile |
| **Of the wrong recoveries with one state, run the minimal sets of lost effects** | Chosen. A larger loss has the cause of a smaller one |

No recovery starts at another time than before, and every crash is still judged by its own promises. The plan, which merges tasks in a fixed order,
makes one run for each key of a second crash or a delay. So the results do not depend on the threads.

Three audits remain. Each first crash that is run is also recovered alone, and a difference makes the cluster run every loss at that call.
`sweep.audit_percent` of the first crashes are run whatever they repeat. So are two skipped second crashes after each first one.

## Two versions that lost a bug

**Only what is unsynced after the recovery was a property.** Kafka then lost one of its three findings. A kill leaves the rename of a snapshot unsynced,
the recovery renames the log, and only then syncs the directory. So each effect that is unsynced before the recovery is now paired with each of its calls.
That raised Kafka's recoveries from 21,568 to 28,782, and SOFAJRaft's from 11,872 to 14,034.

**A delay's key was only its call, the call before and the history.** `serves-before-recovery-finishes` then passed the deciding case without `slow_down`, with both seeds of its test.
With the script's step in the key, 1 of 9 seeds found it. The node answers only after a crash at one particular call, which the old key had reached by chance.
Each first crash now has two delays of its own, and all 9 seeds find it, in 9 to 76 of about 690 runs. The sweep had 2,206 runs before.

## SOFAJRaft's further rule

`durable-entry-lost` is real (S33; model-labelled). `RocksDBLogStorage.openDB` lets RocksDB create the log's directory, and nobody syncs its parent.
`strace` of the native RocksDB under that class shows `mkdir` and five syncs of the directory, and none of the parent, before an append returns.
The library's only other directory sync follows a rename inside `meta` or `snapshots`. It needs the disk model `portable`. Release 0.4.0 could not see it,
since its RocksDB was outside the simulated disk.

## Result

Commits 734ee00f and 92b744a4 ran alternately on an idle machine, with the seeds 9101, 9102 and 9103. The three libraries ran side by side on 19, 9 and 4 cores.

`check examples/retained-voter.yaml --target T --seed N --time-limit 300s`

| Library | 0.4.0, CPU seconds | New | Ratio | Runs of 0.4.0 | New |
|---|---|---|---|---|---|
| Ratis | 4,915, 5,310, 5,330; stopped by the limit | 863, 753, 628 | Below 0.18, 0.14, 0.12 | Over 44,000 | 11,443 to 13,628 |
| Kafka | 2,332, 2,009, 1,614 | 225, 160, 192 | 0.10, 0.08, 0.12 | About 36,000 | About 2,570 |
| SOFAJRaft | 541, 417, 349 | 123, 96, 95 | 0.23, 0.23, 0.27 | About 8,500 | About 1,500 |

Every rule that 0.4.0 found broken is found broken. Ratis adds `node-failed`, and SOFAJRaft S33. Kafka has the same three signatures. Ratis has 14 with each seed,
and [lacks two](bugs/sweep-covers-only-pairs.md) that 0.4.0 had with two seeds. None of 6,974 audited recoveries differed from the recovery alone.
Six or seven of Kafka's runs were inconclusive, by [another bug](bugs/shared-metrics-hide-a-hang.md) that is now fixed.

The 35 patches `mutants/*.patch` ran the deciding case before and after the change, with the seed 9301. Both versions rejected the same 16. With 15 of those, the new one found every
rule and signature. `serves-before-recovery-finishes` broke two rules instead of three, which [depends on the timing](bugs/sweep-depends-on-restart-timing.md).
A library that passes had about 1,000 runs instead of 7,200, before the second pass below.

Ratis is still far from its least work. Half of its runs are second crashes in the repeated install that leave other temporary files, and a quarter are wrong and attributed.
Pairing a state with single files, as for the first crashes, would remove many of them. It was not built, since the goal was met and each further skip can lose a bug.

## A second pass before a pass

The selection finds bugs sooner, but it gave a [false pass](bugs/sweep-covers-only-pairs.md). So a sweep runs the omitted first crashes, unless a finding has already failed it. A muted finding has not, and neither has one of a gate.

| Option | Result |
|---|---|
| Default `sweep.audit_percent` to 100 | Not chosen. Every library with a violation would lose the gain above |
| Store each omitted crash in the plan | Not built. Ratis has about 5,000 in a profile, and a fleet stores the plan repeatedly |
| Repeat the whole sweep with a full audit | Not built. It repeats the first pass, also the expensive runs of large disks, where nothing was omitted |
| **Repeat each run without a crash, and propose only what the first pass omitted** | Chosen. The plan stores one run for each profile |

The plan starts the second pass when it has merged every task, so the result does not depend on the threads. A run limit or a stop before its end is a shortfall.
A first crash that ran without second crashes runs again if a full audit gives it some, and counts twice.

`check examples/retained-voter.yaml --seed 9401 --threads 4` on the bundled library gave these figures. Each was measured once, on a busy machine.

| Version | Runs | Crashes without a run | Seconds | CPU seconds |
|---|---|---|---|---|
| f0f6de75 | 1,001 | 10,420 | 10.4 | 24.2 |
| f0f6de75 with `audit_percent: 100` | 3,437 | 80,154 | 14.2 | 34.5 |
| With the second pass | 3,449 | 80,154 | 21.6 | 37.2 |

The three libraries above have violations, so they get no second pass; they were not measured again.

## Every distinct second crash

Choosing second crashes by their recovery alone gave [false](bugs/sweep-skips-second-crash-that-changes-only-memory.md) [passes](bugs/sweep-skips-second-crash-that-loses-client-writes.md),
so the first fix ran all that differ in their disk, promises or next start, and shared none between first crashes. The next section replaces it.

`check examples/retained-voter.yaml --seed 5` on the bundled library, on four cores of a busy machine with JDK 17:

| Version | Runs | CPU seconds |
|---|---|---|
| 12c83626 | 3,469 | 38 |
| With every distinct second crash | 41,911 | 197 |

A library with a finding has no second pass, unless the finding is muted or the sweep is in a merge gate. That pass was not run on the large libraries.
A sample of 2% of their distinct first crashes, with the seed 1, gave these counts:

| Library | Distinct first crashes | Sampled ones that listed second crashes | Second crashes after each |
|---|---|---|---|
| Ratis | 3,835 | 17 | 782 |
| SOFAJRaft | 715 | 15 | 280 |
| Kafka | 513 | 9 | 392 |

So expect about 200,000 runs for SOFAJRaft and Kafka, and up to 3,000,000 for Ratis, less those after a wrong first recovery.
A first crash of both passes runs twice, and the report's count of crashes without a run includes second ones that only the first pass skipped.

## One run for each path of a recovery

That cost hours in every gate of a large library. The second pass now takes its evidence from the recovery alone, which it repeats in the copy of the library with a probe at every branch.
A defect in the node's memory needs other branches, other calls or other files, so [the key](../docs/search.md#sweeps) has all three. The search's own probes were not enough: they cover only code with a recovery's name.

Below `LOG` the harness cannot see every promise. There the key also has the branches of the first recovery, which decide how the node makes them, and the last crash of each key in a run is chosen.
Every distinct second crash is still run for a host of several groups, and after a first recovery that differed from the recovery alone.

Runs and CPU seconds, measured on four shared cores. SOFAJRaft ran only the profile `cut-before-joint`, with every finding muted, which gives the second pass of a gate.

| Second crashes in the second pass | Bundled library, seed 5, JDK 17 | SOFAJRaft, seed 1, JDK 25 |
|---|---|---|
| One for each state and files, with the false passes | 3,469 in 27 s | 2,828 in 109 s |
| Every distinct one | 41,911 in 197 s, under more load | About 67,000, a third of the estimate above |
| **One for each path** | 5,180 in 32 s | 8,882 in 223 s, and in 285 s beside a build |

A first version had 9,083 and 9,158 runs of SOFAJRaft with three and four threads, because a lazily initialized static field of a shared class added branches to some recovery.
A recovery with new branches is now repeated, and both thread counts give 8,882. Other mutable static state could still change the count.

With `audit_percent: 0`, both mutants that forget their segments are rejected with the seeds 1, 2 and 5. The full second pass of Ratis and Kafka was not measured.

## Against release 0.5.0

Commit ec6821a5 and this version ran alternately on an idle machine with 32 cores. Ratis ran at fca22c19 with the seeds 101 to 103, and the others at 1c09f926 with 50101 to 50103.

| Library | 0.5.0, CPU seconds | New | Runs of 0.5.0 | New | Signatures of 0.5.0 | New |
|---|---|---|---|---|---|---|
| Ratis | 18,249, 12,048, 13,435 | 968, 713, 736 | 172,290 to 213,734 | 10,986 to 14,062 | 15, 16, 16 | 14, 14, 14 |
| Kafka | 4,370, 4,390, 4,377; stopped after 150 s | 148, 132, 131 | Over 94,000 | About 1,900 | 3 | The same |
| SOFAJRaft | 1,644, 1,956, 1,986 | 105, 94, 90 | 42,816 to 51,668 | About 1,600 | 3 | The same |

Ratis does not have the same signatures. It gained one with one seed, in one run, and lacks these:

| Signature | Runs with each seed | Explanation |
|---|---|---|
| `unsynced-delete of ID/sm/snapshot.N_N in FileUtils.visitFile` | 221, 237, 237 | In the one run that was read, the first crash loses the directory `current`, which is reported under its own signature. The recovery then formats the disk, and a second crash hits that. The finding says that no trial confirms its cause, and replays on this version too |
| `unsynced-write of ID/current/log_inprogress_N`, used after a restart | 0, 2, 2 | The same missing sync is reported without the restart. These runs were not read |
| `unsynced-rename of ID/current/raft-meta.conf.tmp` | 0, 1, 0 | The same rename is reported as a crash window. The run was not read |

I first suspected the selection of first crashes. But `audit_percent: 100` with the seed 101 took 3,123 CPU seconds for 46,353 runs, and added no signature.
The first row follows from another rule: no second crash follows a recovery that is already wrong. That rule stays, since such a crash repeats the first one's cause under another name.
On Kafka and SOFAJRaft, the full audit added no signature either, in 234 and 310 CPU seconds on two busy cores.

At 761db6cf, with the seed 50101, the three took 485, 95 and 86 CPU seconds. Ratis then had 13 signatures: it also lacked the rename in `FinalizeLogSegment`, as both versions did with the seed 102.
