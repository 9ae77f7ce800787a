# Executors on Ratis exceeded a worker's 4 GiB, and a few runs became errors

- State: fixed
- Found by: a benchmark
- Test: `MappedFileTest.readOnlyMappingsHoldNoMemoryWithoutTheirBuffers`, `RelocationTest.relocatedClassesLinkAndHaveNoFinalizer`, `MemoryBudgetTest.fullHeapLeavesRoomForBuffersAndAReplayJvm`, `FleetTest.executorNearItsLimitReturnsItsDeadHeap`

## Symptom

In 165 core-hours of a night, the workers killed 362 executors at their memory limit. Other workers repeated the tasks, and each kill cost a cold start.
Two of the 554,817 runs exceeded the limit in all three attempts, the last in a new JVM, and became errors.

## Cause

The disk pinned the memory of every mapped snapshot, and a finalizer kept finished runs. Garbage filled the heap of 2,390 MiB, which left only 995 MiB for those buffers,
the JVM and a replay JVM.

## Fix

Both references are gone, and the heap is [sized to fit when it is full](../executor-memory.md). Two earlier attempts had treated the symptom:

| Version | Limit | Kills by the worker in a core-hour | By the kernel | Least available memory |
|---|---|---|---|---|
| Before | 3,588 MiB | 1.5 | 0.5 | 0 on at least five of 36 machines |
| Near its limit, an executor trims its native heap and stops idle replay JVMs | 3,585 MiB | 0.7 | 0 | 0 on one, which stalled for about 20 s |
| Also 15% reserved | 3,386 MiB | 2.2 | 0 | 53 MiB among 496 |
