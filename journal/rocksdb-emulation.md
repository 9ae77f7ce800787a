# RocksDB is emulated below its native methods

## Problem

RocksDB makes no Java file calls, so it had no crash points. An adapter ran the real engine in memory and
[declared its calls](declared-stores.md). That cost SOFAJRaft's adapter 430 lines, and it replaced the library's `init` and `reset`.
Declaring the destruction of the log as one call hid a real bug: a kill inside it leaves a node that cannot restart. With the real
jars and SIGKILL at successive `unlink` calls, 11 of 28 kills made the next start fail, and 4 more made three starts fail.
A workload could not use RocksDB at all, because its second class loader cannot load the same native library.

## Options

The figures are from a prototype, on two cores with JDK 25: rocksdbjni 8.8.1, two column families and 100 synced puts.

| Engine | Create | Recover | CPU for a cycle |
|---|---|---|---|
| Real, in memory, default options | 2.6 to 3.9 ms | 3.9 to 6.7 ms | 9 to 14 ms |
| Real, in memory, tuned | 1.0 to 1.5 ms | 1.3 to 2.1 ms | 3.6 to 4.8 ms |
| Emulated, on the simulated disk | 14 to 20 µs | 41 to 54 µs | 0.3 to 0.4 ms |

- **The real engine with routed file calls** was probed and rejected. A continuation cannot yield in an upcall, and every simulated sync
  yields. Equal calls gave different bytes in table files and the manifest. Flushes write from native threads.
- **The real engine in memory with an automatic journal** pays for real opens, and still needs a model of durability.
- **An emulation** was chosen. It replaces the native methods and not the public classes, so rocksdbjni's own Java code runs. Zeebe also calls
  private native methods by reflection.

## Design

**One body for all native methods.** The prototype had one Java method for each overload, with an equal descriptor: 500 lines for
`RocksDB` alone, without buffers or transactions. Releases also reorder the handles of a method. Now every native method calls one dispatcher.
A definition matches a name and the *shape* of the descriptor, in which an array or a buffer with its offset and length is one range. A handle
is found by the type of its object. A shape that no definition matches is an error, so a new overload is never guessed.

**Options are an allowlist.** The prototype ignored every option that it did not list. `options.properties` now gives each a role, and its
default, which was read from the real engine. `DifferentialTest` compares those defaults.

**Early flushes follow the content of a write.** The prototype drew them from the node's random stream. A probe's recovery then need not make the
calls that the cluster's does. Its SOFAJRaft campaigns had 4 inconclusive runs in 1,040, for which this is a possible cause that I did not confirm.
A hash of the batch also keeps a flush in place when the shrinker removes other writes.

**A flush that nobody waits for is deferred.** The prototype completed it at once, so a missing wait passed.

**A full disk ends.** The real engine resumes once there is space. The prototype failed every later write, which would blame a library that retries.

**A handle names its process.** A class that all nodes share can cache an options object. In the prototype, the next node then failed with a false
use-after-free. That is an escape now. The two halves of a handle cancel in `Long.hashCode`, because `ColumnFamilyHandle.hashCode` includes one.

**Two syncs are added.** RocksDB renames `CURRENT` and a checkpoint without syncing the directory first. Under the model `portable`, a correct
workload then got a finding in 35 of 1,000 runs of the prototype. The caller cannot repair that, so the emulation syncs there.

## What the real engine keeps

These were equal on releases 6.29 to 10.10. A power loss cuts each file to its size at its last sync.

| Calls; a and b are in different families | After a kill | After a power loss |
|---|---|---|
| Put a, with or without `close` | a | nothing |
| `disableWAL` a, synced put b | b | b |
| `disableWAL` a and b, flush b, even with `atomic_flush` | b | b |
| `manual_wal_flush`: put a, even with `syncWal` | nothing | nothing |
| Backup with a flush and `sync=false`, restored | a, b | `Corruption` |

The differential tests found two defects of the real engine, and avoid both. Before release 10, a compaction can lose a key (upstream pull request
13155; one seed in 150). `keyMayExist` ignores the position of a direct key buffer.

## Not done

- A workload's state is not closed at a clean stop, so RocksDB's flush at `close` does not happen there.
- LevelDB and LMDB could be emulated alike. SQLite cannot, because SQL is too large; its VFS calls could be recorded and replayed instead.
