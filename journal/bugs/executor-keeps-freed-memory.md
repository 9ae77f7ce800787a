# Executors exceed a worker's 4 GiB on Ratis, and the kernel kills some first

- State: fixed
- Found by: a benchmark
- Test: `FleetTest.executorNearItsLimitReleasesFreedNativeMemory`, `MemoryBudgetTest`

## Symptom

In six core-hours of a night, the workers killed nine executors at their memory limit, and the kernel killed three. Other workers repeated the tasks.

## Cause

glibc kept 300 to 900 MiB of freed buffers, even with one arena. An idle replay JVM counted too, for three minutes after its finding.
The limit left 250 MiB, but the worker's own JVM takes up to 270.

## Fix

Above three quarters of its limit, an executor trims its native heap and stops its idle replay JVMs. The limit leaves 15% of the memory.
A fixed `MALLOC_MMAP_THRESHOLD_` or a periodic trim would cost page faults also where memory is plentiful; neither was measured.
