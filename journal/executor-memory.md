# An executor's memory on a worker of 4 GiB

## Problem

Workers killed [362 executors in 165 core-hours](bugs/executors-exceed-four-gib.md) on Ratis, although dead direct buffers
[caused collections](fleet-robustness.md#an-executors-memory) and executors trimmed their native heap. Nobody had measured what the memory held.

## What it held

Three real workers ran `examples/nightly.yaml` on JDK 25, with native memory tracking and a heap of 2,390 MiB. One was killed after six minutes.

| MiB, shortly before the kill | ec6821a5 | After the changes, at 17 minutes |
|---|---|---|
| Committed heap | 2,298 | 1,210 |
| Direct buffers | 862 | 21 |
| Compiled code | 85 | 97 |
| Classes and metaspace | 67 | 83 |
| The collector, symbols, stacks and the rest | 87 | 40 |

An idle replay JVM adds 180 to 280 MiB. No full collection left more than 627 MiB, so most of the heap was garbage. So the guesses about class loaders, code and stacks were wrong. There were three causes.

1. **Mappings were pinned.** Ratis maps each snapshot for its digest, and leaves the unmapping to the collector. The disk referenced the memory of every mapped file up to 32 MiB.
   So it outlived the young collections, and only a full one freed it. A read-only mapping now references its memory weakly, and loads it again if it is shared later.
2. **A finalizer kept dead runs.** Java 17's `newSingleThreadExecutor` has one. Since the rewriter [keeps finalizers](bugs/finalize-method-is-deleted.md), each young collection
   copied every finished run and probe that such an executor reached. That filled the old generation, and took 3.9% of the CPU time.
3. **The budget assumed that the heap would not be full.** But both collectors expand the old generation to its limit before they collect it.

## Options for the budget

| Option | Result |
|---|---|
| Only the first two fixes | The heap still reached its limit, after 340 s. A replay JVM has the same limit, so the sum was not bounded |
| The serial collector, because its heap follows the live data | A wrong guess. On JDK 25 it grew to 2,217 MiB with 191 MiB live. But unlike the parallel one, it returns the free heap after a full collection |
| A small heap for the replay JVM | Not built. A finding that needs much heap could then not be confirmed |
| A collection each second above the threshold | Not built. It takes 0.3 to 2 s, and a run with much live data would make no progress |
| **The heap is the limit less 1,400 MiB; under pressure, an executor also collects it** | Chosen. `MemoryPressure` asks again only after half of the remaining room is used |

The heap of a worker with 3,983 MiB is now 1,985 MiB. A full heap, 400 MiB of the JVM, 660 MiB of dead and freed buffers and an idle replay JVM fit in the limit of 3,386 MiB.
So does a replay JVM with a full heap, beside an executor that has returned its own. Workers of 6 GiB or more keep their 60%.

The serial collector took 456 CPU seconds for 512 runs, and the parallel one 450. A young generation of 150, 400 and 800 MiB caused pauses of 28, 17 and 10 s in 400.
With 800 MiB, the executor and a full replay JVM would not fit.

## A heap that stays full

A broken build made Ratis create half a million log appenders in one run. The serial collector has no overhead limit, and collected that heap for eight minutes without an error.
`GcOverheadLimit` now ends an executor that spends 80% of 30 s in full collections, and its task is repeated. Executors with the parallel collector get the limits of a local campaign.

## Result

Real workers ran with `JAVA_OPTS=-XX:MaxRAM=3983m`, and so with the limit of a 4 GiB machine.

| Build | Campaigns | Executors above 3,386 MiB | Peak, with the replay JVM |
|---|---|---|---|
| 0.4.0 | Three of 10 minutes | 4 | |
| ec6821a5 | The same seeds | 2 | |
| After the changes | The same seeds | 0 | 2,420, 2,487 and 2,521 MiB |
| After the changes | One of 45 minutes | 0 | 2,536 MiB, where the release begins |

Between minutes 18 and 40 of the long one, code and metaspace grew by 3 MiB, and no class gained more than 451 live instances. No executor has run for six hours.

The live buffers of one run are still unbounded, and so is the memory of a library's own finalizers. A worker with several threads or with `-Xmx` uses the parallel collector, which returns no heap.
