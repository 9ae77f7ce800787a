# Many small removals on a run's path

## Problem

Frozen small schedules took 0.88 of the time of release 0.2.0, and should take 0.67. Full-size ones took 2.5 to 3.0 times their floor,
and should take 2. [The profile is flat](warm-path.md).

## Method

Variants shared one core in slices of 0.3 s, on a loaded machine. Figures are ratios of the whole process's CPU time. Each run's trace
digest stayed equal throughout. One build varies by 2% to 3% between processes, so a single trial below 3% is only an indication.
The ratio to the release varied more, from 0.73 to 0.82 for nearly the same build.

## A wrong guess: allocation

We expected that cache misses from allocation flatten the profile. A frozen small run allocates 4 MB. But with a young generation of
3 MiB the simulation thread took the same time (17.2 against 17.1 s), and other prefetch settings changed nothing.

Branches explain more. In a C program on this virtual machine, an indirect call takes 1.7 ns with one target, and 8.8 ns if it alternates
between two. Half the inlining made the thread 16% slower. The interpreter took 5% of 5,000 runs, and code that runs once in a run is
slow: one line of JSON took 60 microseconds. So the gains came from less code, fewer stack traces and earlier compilation.

## Changes to the code

The parts of a batch are below the noise of a timing, so their shares of the profile before the change are their only measure.

| Batch | Small runs | Its parts, in % of the profile |
|---|---|---|
| 1 | 0.94 | The adapter's futures wrapped each refusal in an exception with a stack trace, 1.2; two 4 KiB buffers for each padding, 0.5; messages formatted without a violation, 0.3; streams in a result's digest and in a wait's condition, 0.5; the iterator of open options, 0.3; a record for each task and each run position, 4.6% of the allocated bytes |
| 2 | 0.96 | Two exceptions in `createDirectories` at each format, 1.3; file roles and call counters for each node, about 1; small pages, 11% of the allocated bytes, now in an arena; boxed indexes in the model, 0.4; sorting names that were added and removed again, 4% of the optimized code |
| 3 | 0.95 | A JSON generator for each run, 0.6; streams that run a few times in a run, 0.8; lists in each directory sync, 0.2; generated `equals` of records, which the build now replaces |

Batch 1 gave 0.92 for 400 full-size runs. It generates and compares padding in the caller's array, and the bytes are unchanged.

| Nanoseconds for 4 KiB of padding | Generate | Compare |
|---|---|---|
| Through a `long[]`, as before | 172 | 188 |
| In place, through a `VarHandle` | **75 to 130** | 157 to 181 |
| Both halves of the block in one iteration | | **110 to 150** |
| Two or four blocks in one iteration; not built, an estimated 2% of a run | 87 to 102 | 77 to 100 |

## JVM options

| Option | 5,000 small runs | Kept |
|---|---|---|
| The first compiler after 60 calls, not 200 | 0.96 | Yes |
| After 16 calls, not 60 | 1.01 | |
| `TypeProfileMajorReceiverPercent=25` | 0.99, 0.96, 0.98 | Yes |
| No background compilation | 0.96 to 0.99 in six trials | On one core |
| The optimizing compiler after 6,000 calls, not 10,000 | 0.95, 1.00 | Yes |
| After 20,000 calls | 1.01 to 1.05 | |
| No earlier start for methods with loops | 0.98, 0.99, 0.98 | Yes |
| A young generation of at least 200 MiB, which small heaps lack | 0.98, 0.99 | |
| More inlining, in four variants; less, in four | 1.01 to 1.12; 0.98 to 1.06 | |
| No inlining of the sandbox's hooks and of streams | 1.01 | |
| Wider type profiles; fewer loop optimizations; no inline caches | 1.00 to 1.06 | |

Some rejected options were tried with 3,000 runs. The kept ones also help generated runs: 1,500 default runs took 0.97 with the first two,
and 0.92 with the first three.

## What did not help, or was left

- An identity check of the last path before the role lookup, `Object[]` for the executors' tasks and loops in the liveness bounds:
  1.01 and 0.99 together.
- The Raft library has about 2% to gain, mostly by parsing file permissions once. Mutant patches quote those lines.
- With `guided_percent: 0`, as in the frozen workloads, no run uses the proposed I/O errors. Skipping them would save about 2% of the
  benchmark and nothing in a default campaign.
- On JDK 17, thread hand-offs take about 7% of a default campaign. The frozen workloads have none.

## Result

[The final comparison](../benchmarks/RESULTS.md#speed) misses 0.67 and leaves the ratio of 2 undecided. An earlier one, before the last three
options, ran three campaigns of 5,000 small runs at once, alternately three times. It gave 0.78, 0.64 and 0.66, and 0.69 in total. On one
shared core of a loaded machine, the build with all options but the last gave 0.72.

The simulation thread took 0.59 of the release's time in that trial. The rest of the process, mostly the compilers, grew from 8.4 to 9.6 s.
