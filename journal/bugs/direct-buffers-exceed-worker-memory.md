# Full-size Ratis exceeded a worker's memory

- State: fixed
- Found by: a benchmark
- Test: `FleetTest.failsOnlyTaskWhoseMemoryOutsideHeapExceedsLimit`, `DirectMemoryCollectorTest`

## Symptom

A process with a heap of 2,400 MiB reached 5.8 GiB after 108 full-size runs. A worker has 4 GiB.

## Cause

Only the heap was limited. Dead direct buffers, which hold mapped files, stayed until they were as large as the heap, and glibc's arenas kept what they had freed.

## Fix

Growing buffers cause a collection, an executor has fewer arenas, and its worker [limits all of its memory](../fleet-robustness.md#an-executors-memory).
