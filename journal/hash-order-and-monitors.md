# The order of collections, and the monitors of JDK objects

## Problem

`HashMap` was replaced by `LinkedHashMap`. `mutants/kinds/listing-in-hash-order.patch`, which fails at once on a real JVM,
passed. A `Hashtable` keyed by enum constants did not replay. In the other direction, `mutants/legal/vector-client-lock.patch`
raised a false alarm: the library locked a simulated monitor, and `Vector.add` the real one.

## Order: options

Only the last was built.

| Option | Why not |
|---|---|
| Write hash codes into object headers | Depends on the JVM, and an enum constant is shared by parallel runs with different seeds |
| Subclass the real `HashMap` and wrap identity-hashed keys | The running JDK decides the order. The differential test later confirmed the risk: a clone of six entries iterates differently on 17 and 25 |
| Rename `HashMap` to a copy of Java 17's | Breaks every cast and every signature shared with the JDK or an exempted class |
| A copy of Java 17's that also extends the real class | Chosen. It costs the unused fields of the superclass |

The seed cannot belong to a key, because a static table built in one run is read in all others. So each table has a
`KeyHasher` with the seed of the run that created it, and numbers plain objects, arrays and lambdas itself. Tables of
dependencies get seed 0: a lazily filled cache would otherwise carry the first run's seed into later ones.

Insertion order had hidden every hash code that contains an identity hash code. Records, lists, sets, entries, optionals and
`Arrays.hashCode` all had to become deterministic. `CheckedConcurrentMap` and its escape are gone.

The differential test covers null handling too. The old wrappers returned false for `Set.of(...).contains(null)`, had another
message for a duplicate in `Collectors.toMap`, and returned 0 for `hashCode()` on null. A real immutable collection now answers all queries.

## Monitors: three mechanisms

| Classes | Mechanism | Reason |
|---|---|---|
| `Vector`, `Hashtable` | The copy | Their iterators and views take the monitor too |
| Streams, `Stack`, `Properties` | A generated subclass that overrides what Java 17 synchronizes | Sees calls through a `DataOutputStream` |
| `StringBuffer` | A wait at the call site | The class is final |

Making such a block non-preemptible was rejected: it hides schedules, and does nothing for a thread that syncs inside it.

## Result

The mutant is found in the 4th run or earlier (one campaign). The legal variant passes 3,000 runs.

## Character streams

A thread that was suspended in a storage call below a `PrintStream`, `Reader` or `Writer` kept a real monitor, and the next thread blocked the
whole run on it. 15 of the 16 cases of `CharacterStreamTest` failed. These classes now get generated subclasses too, with four differences:

- The monitor is that of the field `lock`, and the JDK often enters it in a private method or in its encoder.
- `println(Object)` calls `toString` before it takes the monitor. A plain synchronized override would add a lock order, and so false deadlocks.
- The JDK creates the results of `Files.newBufferedWriter` and `Channels.newWriter`. They are wrapped, with a buffer of one character.
- `Throwable.printStackTrace` enters the stream's monitor from outside. The trace is now rendered first, and printed with one call.
