# Style review of the restructuring

## Problem and method

The restructuring needed a review by someone who had no part in it. A first attempt was a four-minute pattern search. It
found none of the defects below, so it was replaced.

A model read all main sources of `scenario`, `simulator`, `model`, `sandbox`, `explorer` and `campaign` at commit 861c188.
Scripts listed unreferenced members,
one-word method names, everyday words and duplicates in all modules. Tests were scanned in that way, and only a few were read.

`campaign_digest` of `check --runs 200 --threads 2 --seed 1` on `raft` was `ddc443cf0ce0f5a6` before the changes and after
each of their three series. With 6 runs, those of `jgroups-raft` and `microraft` were equal at 861c188 and after the second.
Throughput was not measured.

## Defects

| Defect | Fix |
|---|---|
| Findings are sorted by `Rule`, and `wrong-workload-state` had been appended, so it ranked below leaks | Moved; a test requires the order of severity |
| The trial run of library settings had no timeout for a blocked thread | It is a `WatchedTask` like the others; no test blocks in it |
| The CPU time of shrinking omitted the platform threads of a threaded target | It uses the clock of runs; not tested |

## Fixed

| Finding | Change |
|---|---|
| `Incarnation` was the adapter's environment and the runner of tasks | `SandboxTaskRunner` |
| `ClusterNode` also carried messages and chose replacement disks | `NodeTransport`; `DiskFaults` chooses the disk |
| Three countdowns of an armed step | `Countdown` |
| `Option` held enums, booleans and node sets as numbers | `Option<T>`. Only `OptionCodec` has numbers, because coordinators of 0.1.0 stored them |
| Unnamed damage classes in `ProbeEvaluator` | Constants |
| Repeated logic: call matching, the disk model of a crash, the I/O error kinds, waits in virtual time, saved voters, the position of a defect, the restore defect, the full-size snapshot | One method or constant each |
| Two classes named `Evidence`, two named `DiskState` | `ExpectedEvent`, `DiskOriginState` |
| 68 methods named by a verb alone, 30 of them in the model's tests | A verb and a noun |
| About 25 comments with metaphors or everyday words; one with a wrong argument count | Reworded |
| No unit test in `campaign` or `simulator.fault` | Finding files, the output directory, `FaultInjector`, `Countdown` |
| Two example packages without `package-info.java` | Added |

Reading found the repeated logic; the duplicate search found one of the eight. Most of its exact pairs are the signature of
ASM's `visitMethod`. The search for dead code found none in the six modules: each hit is used by generated bytecode, a
template, a schema generator or `values()`.

## Left, with the reason

| Finding | Reason |
|---|---|
| `raft` and `raft.internal` form a package cycle | The released `RaftNode.startNode` is a static method of the interface that the implementation implements. Only reflection or a `ServiceLoader` removes that edge, and it would trade a compile-time link for a run-time failure. `ArchitectureIT` now names the three classes that the entry points may use |
| `PhaseTracker` starts an install at the first snapshot chunk | Tried with claims alone: the released `cannot-restart-0032f0.yaml` became inconclusive, since its fault is in the download. Five released Kafka and MicroRaft findings kept their digests. Message kinds belong to the trace format, not to a library |
| `Setting` has 436 lines | It is one table, and seeds name settings by its order |
| `Signature` is stored as a `long[]` | It is a record in memory; the array is the form in ledgers of 0.1.0 |
| Ordinals in hashes and counter arrays | They are never decoded to a value, except for `Feature.Kind` in a stored key |
| Static mutable state in `sandbox`: `Sandbox.CURRENT`, `SharedLocks`, `Escapes`, `StaticInitializers`, the thread pool | Rewritten bytecode calls static methods. The lists in `Setting` and `Option` change only during class initialization |
| Static `create`, `parse` and `load`, and methods that mirror the JDK | The class name is the noun, or the name is prescribed |
| `FindingId` and several `findingId` fields name a symptom; `classKey`, `classHash` and `originSignature` are one value; `FindingId.compute`, `ClusterNode.start`, `ThreadScheduler.dispatch`; `Shrinker` has 413 lines | Not fixed: that code was being changed, and two of the names are stored JSON keys |
