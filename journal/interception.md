# Interception at class load

## Problem

A `FileSystemProvider` and injected executors cover a library that was written for them. Kafka's log
uses `java.io.File`, `FileOutputStream.getFD().sync()`, `RandomAccessFile` and two mapped indexes a
segment. An earlier prototype also gave four message sequences in four JVMs from one seed, because
`Set.of` iterates by a per-process salt. Replay needs all of that under control, in jars that we do
not change.

## Where to intercept

| Option | Result |
|---|---|
| Replace the default provider with `-Djava.nio.file.spi.DefaultFileSystemProvider` | Does not reach `java.io`, and is one disk for a process that runs many nodes |
| An agent that rewrites JDK classes | Needs a JVM flag in every launcher and in users' JUnit runs, and depends on each JDK's internals |
| Overwrite the salt by reflection | In the prototype it failed on one core, where the JIT had already folded the old value |
| **Rewrite the target's call sites in its loader** | Chosen. No flag; the checker's own code runs untouched |

Replacements are static methods with the JDK's names and a `@Replaces` annotation, so the table is
the code. `RandomAccessFile` has no constructor that opens nothing, so the stream classes are renamed
wherever they occur, not subclassed. A method reference becomes a bridge method whose body goes
through the same rewriter, which covers `HashSet::new` and `File::exists` with no second table.

Two mistakes, both from matching by name. The pattern for `Object.wait` also matched MicroRaft's
`waitingQueriesCount`. And walking up to the first JDK superclass took a library's own
`static hashCode(Object)` for the JDK's. Resolution now stops at the class that declares the method.

## Hash order

`Enum.hashCode` is final and `HashMap` calls it inside the JDK, so no rewriting reaches it.

| Option | Why not, or why |
|---|---|
| One constant hash code for each class | Eleven such keys make a tree bin, whose order falls back to the real identity hash |
| A table from object to hash code for each run | A static object gets another hash in each run, which corrupts static maps |
| **Linked collections** | Chosen. Order no longer depends on any hash code, nor on how a JDK version sizes its tables |

`ConcurrentHashMap` has no linked variant, so classes that inherit `hashCode` also get a field,
filled from a counter of the run. An object that a static initializer creates must not take a number
from that counter, or the first run would differ from all later ones. Each constructor therefore
reads one shared counter of running initializers. Removing that read, in three alternating pairs on a
loaded machine (best of eight passes, CPU time a run): Kafka 41.8, 45.1, 35.9 ms with it against
37.2, 41.2, 32.3 ms without; our library 4.7, 5.2, 5.1 ms against 5.4, 5.5, 4.7 ms. So it costs
Kafka about 10% and our library nothing measurable. It stays, because it protects replay.

## The loop budget

A thread-local lookup in each iteration is too slow, so a method counts in a local variable and
charges every 256 iterations. Loops shorter than that, which is what most lazy caches run, cost
nothing, and so cannot make a verdict depend on which run came first.

The first version charged 1 for each iteration, with 10,000,000 a task. I assumed about 50 ns an
iteration. Kafka's recovery has a real endless loop whose body reads the log, and a profile of a
2,000-run campaign showed 85% of all samples inside it. A smaller budget would have failed a legal
loop over the bytes of a snapshot. Now a task first gets plain iterations for the scenario's bytes,
and after those each iteration is weighted by the calls in its body. The loop fell to 12% of the
samples, and the campaign from 0.34 to 0.18 CPU seconds a run.

A depth counter in every method would bloat all code to catch a rare case. A recursion that records
nothing leaves the same trace wherever the stack overflows; one that records events is stopped by
counting frames at every 128th event.

## JDK versions

A fault is addressed by the occurrence of a storage call, reads included. I expected the composite
methods of `Files` to differ. Logging the calls of 28 uses of `Files` and streams on JDK 17 and 25,
with files of 0, 100 and 40,000 bytes, showed differences only in `InputStream.readAllBytes` and
`readNBytes` (8 against 16 KiB), which are now replaced, and in `DataInputStream.readInt` at the end
of a file (four reads against one), which is not.

## Mapped files

`MappedByteBuffer` cannot be subclassed, but a direct buffer is one. A stand-in that writes back only
on `force` would lose unforced changes in a process kill, which no real kernel does. So each `put` on
a variable of that type copies the changed pages to the file, through a duplicate handle that
survives the channel's close and the file's rename.
