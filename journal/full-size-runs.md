# The cost of full-size runs on Ratis

## Problem

In [a night on 496 workers](fleet-on-machines.md#a-night-on-ratis), the workers were 96% busy, and a core-hour made only 458 full-size runs. Nothing had been tuned for such runs on a threaded library.

All figures are from `examples/nightly.yaml` on JDK 25, on one core of a busy virtual machine, under async-profiler. A quarter of the runs are attempts at full size.
The first two columns below are of search tasks in one process with an executor's options, after 160 or more runs, and without shrinking. The 12% to 15% of samples with a truncated stack are divided like the others.

| Share of the CPU time, % | ec6821a5, seed 9101 | After the changes, seeds 9105 and 9106 | A real worker of ec6821a5, minutes 2 to 9 |
|---|---|---|---|
| First executions of full-size attempts | 49 | 34, 35 | 49, with the next row |
| First executions of small runs | 18 | 27, 25 | |
| Probes | 9 | 13, 11 | 8 |
| Confirming a probe's violation | 4 | 5, 7 | 3 |
| Attribution | 8 | 11, 13 | 4 |
| Shrinking | | | 19; it is 1% in a large night |
| JIT; GC | 2; 9 | 3 to 4; 5 | 8; 9 |
| Attempts that count | 60 of 113 | 81 of 136, 81 of 130 | |
| Full-size runs in a core-hour | 509 | 898, 829 | |

I had expected the copies and comparisons of 20 MB, and the probes that load them. The disk already stores padding as positions, and a full-size run's probes take under 1%.

## The limit

This core computes MD5 at 0.74 GB/s, and copies memory at 12 GB/s. The least that a full-size run can cost on Ratis is 350 ms:

| Part | ms |
|---|---|
| 50,000 events, at 4.2 microseconds of Ratis's own code | 210 |
| MD5: six passes over 20 MB with a snapshot of one file, and two with a directory | 126 |
| Nine copies: five saves, a transfer's two ends, the install and a recovery | 15 |

For the night's mix, the limit is Ratis's own code and MD5 in the first executions and probes of all runs. That is 1.4 s for each full-size run, or about 2,600 in a core-hour.

## Changes

| Change | Its own gain | Digests |
|---|---|---|
| `fill` installs on a new voter if the leader may retain its log | Attempts that passed but did not count: from 17 of 113 to 6 of 113. They had taken 12% of all time | Change only in such runs |
| A spare is reserved for that | From those 6, which took 9%, to 4 of 267 | Likewise |
| [No finalizer](executor-memory.md) keeps finished runs | 3.9% of the profile | Equal in 110 runs |
| Read-only mappings are [freed by young collections](executor-memory.md) | Full collections in 400 s: from about 12 of 0.4 to 1.3 s each, to 1 or 2, together with the previous row. Their allocation went from 1.1% to 0.5% | Likewise, and in 32 on Kafka |
| `CachingMd5` remembers the state after each 128 KiB of input | 0.97 of the process and 0.94 of full-size attempts, with both builds on one core. MD5 took 0.20 s of an attempt, and now 0.10 | Equal in all 261 runs |
| A mask's address is hashed without a stream | 0.3% of the profile | The hash is the same |

An install needs a node that the leader's log no longer covers. These were the other ways to get one:

| Option | Why not |
|---|---|
| Draw only library settings that declare a retention | Ratis's default policy would never run at full size |
| Replace a follower's disk | Ratis does not claim to survive that |
| Let every `fill` add a voter | Stored findings would replay differently, and a profile may forbid voter changes. So it is a parameter of the step |

## Rejected

| Option | Result |
|---|---|
| Compute the padding in a plain array, and copy it (8658851d) | A wrong guess, and reverted. Padding took 3.1% of one profile and 0.4% of another, so I suspected a loop that was not always vectorized. But 2.7% was one run whose leader kept reading its snapshot. The copy made the bundled library's full-size runs 13% slower |
| The JVM's default inlining | 1.57 of the first 192 runs, 1.07 of the next 192, and 0.89 of the following 128. It would pay after about half an hour, but the same executors serve merge checks |
| Compact object headers | 1.00, and 1.02 in the second half |
| The serial collector, for speed | 1.01 |
| Run the event loop on a shallow stack, since 60 of an exception's 90 frames are the checker's | Not built. A switch for each dispatch would cost what it saves. One for each wait would save about 3%, and hide the step from stack dumps and profiles |
| A larger share of full-size attempts, or a second attempt after a failed one | Not built. It would raise the figure, but only by making fewer small runs, which find more |

## Result

Each build had one real worker with one core and the limit of a 4 GiB machine, and the three ran side by side. The configuration was `examples/nightly.yaml` without
`supported_situations`, which 0.4.0 lacks. The new build is 5d7d808a; with seed 9201, it still had the reverted padding. It also has the [bounds on slow runs](long-tail.md).

`check CONFIG --target ratis --time-limit 10m --seed SEED --coordinator URL`, with the seeds 9201, 9202 and 9203:

| Measure | 0.4.0 | ec6821a5 | New |
|---|---|---|---|
| Full-size runs | 12, 7, 17 | 47, 40, 43 | 85, 59, 72 |
| All runs | 82, 53, 135 | 300, 303, 282 | 457, 443, 405 |
| Full-size runs in a CPU hour of the executor | 93, 41, 110 | 387, 331, 352 | 718, 515, 616 |
| The same without the profile's share of shrinking, as in a large night | 266, 75, 247 | 524, 493, 515 | **1,011, 785, 945** |
| CPU time after five minutes, without shrinking, over Ratis's own code and MD5 | 3.3 | 3.0, 3.0 | 3.2, 3.2, 3.2 |

The last row lacks the campaigns whose executor was replaced before it was warm. The other rows include the cold start, but not the replay JVM.

So a core makes 1.6 to 1.9 times as many full-size runs, and is still 2.6 to 3.3 times from the limit of 2,600. **Twice the limit was missed, and so was a ratio of 2.5.**
That ratio did not move, because most of the removed work was useless work of Ratis itself, which it counts as the limit.

## What stands in the way

These are shares of the profiles with the seeds 9105 and 9106. They overlap.

| Cost | Share | Why it stays |
|---|---|---|
| The three small runs beside each attempt | 52% to 54% | They are the search |
| Attribution, and the confirmation of probes | 17% to 20% | Half of the small runs end at an old bug. Attributing fewer repeats [lost signatures](real-bugs.md#rejected) |
| The checker and the adapter: the scheduler's hooks, the disk and the model | 46% | The largest method has 1.7%. Each preemption point and each storage call is a place where a fault may be due |
| The JVM's capture of stack traces | 7% | Ratis creates three exceptions for each log segment that it reads. Signatures need their frames |
| Attempts that end at an old bug | 100 of 267 attempts, and 10% of the time | Two thirds of them are stale reads, which need no fault and so have no mask. Each of their signatures is below the 10% at which [steering](known-bugs.md) begins |
