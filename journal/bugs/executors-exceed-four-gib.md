# Executors on Ratis exceed a worker's 4 GiB, and a few runs become errors

- State: open
- Found by: a benchmark
- Test: `MemoryBudgetTest.fullHeapLeavesUnderOneGibBecauseOfOpenBug`

## Symptom

In 165 core-hours of a night, the workers killed 362 executors at their memory limit. Other workers repeated the tasks, and each kill cost a cold start.
Two of the 554,817 runs exceeded the limit in all three attempts, the last in a new JVM, and became errors.

## Cause

The heap may grow to 2,390 MiB, which leaves 995 MiB for classes, code, direct buffers and a replay JVM. Which of them exceeds it is not measured.

## Fix

Partial. At first the kernel killed some executors before their worker did, since the limit left only 250 MiB. glibc kept 300 to 900 MiB of freed buffers,
even with one arena, and an idle replay JVM counted for three minutes. Above three quarters of its limit, an executor now trims its native heap and stops
those JVMs (`FleetTest.executorNearItsLimitReleasesFreedNativeMemory`).

| Version | Limit | Kills by the worker in a core-hour | By the kernel | Least available memory |
|---|---|---|---|---|
| Without the release | 3,588 MiB | 1.5 | 0.5 | 0 on at least five of 36 machines |
| With it | 3,585 MiB | 0.7 | 0 | 0 on one, which stalled for about 20 s |
| With it, and 15% reserved | 3,386 MiB | 2.2 | 0 | 53 MiB among 496 |

The last night was twice as long, and so had older JVMs. A heap of half the memory is the next thing to try; `LargeSizeHeapCheck` bounds it from below.
