# A scheduler for libraries that own their threads

## The problem

Any `Thread.start` was an escape, so most production libraries could not be checked. A task also ran without interruption,
so a race between two executors of our own library could not be found: a mutant that shares one `CRC32C` between the log and
the snapshot executor was missed. A prototype had shown that Ratis runs on a cooperative scheduler, and that each JDK's own
`java.util.concurrent` gives other schedules (24 of 24 digests differed between 17 and 25).

## A fixed `java.util.concurrent`

| Option | Result |
|---|---|
| Relocate the running JDK's classes | Digests differ between JDKs, in the prototype |
| Store the classes with each campaign and finding | Not built: a seed alone would no longer replay |
| Write our own primitives | Not built: thousands of lines for `CompletableFuture`, the pools and the maps, and each deviation from the JDK is a possible false alarm |
| `de.mirkosertic.bytecoder:java.base:2021-11-02` | Exists and has the classes; 24.5 MB. Not tried further |
| `org.qbicc.rt:qbicc-rt-java.base:17.alpha.0.57` | Chosen: OpenJDK 17's classes, 12.9 MB |

I first meant to make it a plain dependency. Its jar registers a `FileSystemProvider` of the JDK's internals and has a
`module-info`, so it cannot be on a class path. The build unpacks about 300 classes as resources instead.

The copy calls 15 methods of the internal `Unsafe`. Exporting that package would make a JVM option mandatory under JUnit, and
its signatures change between JDKs. `JdkInternals` implements them on `VarHandle`s, at about 3% of a Ratis run. The only option
left, for continuations, affects speed alone.

What failed:

- Relocating `CompletionStage` broke the adapter API. `reportOutcome` failed to link, and `stopNode` silently stopped overriding
  its default, which gave false alarms. My first fix rewrote the one call. The interface now stays real, and only
  `toCompletableFuture` is redirected.
- `ForkJoinPool` reaches a static counter through a `VarHandle`, which cannot see a per-incarnation field. The counter is removed.
- One replacement was missing until a test reached it. `RelocationTest` now links every call of the copy.

## Static fields and parallel runs

A class loader for each run costs over 2 s in the prototype, and one for each simulation thread repeats the JIT's work. So
static fields move to a holder object, and dependencies stay shared. Their `synchronized` blocks would then not exclude other
simulation threads. A real monitor is no answer, because a suspended or killed thread keeps it; `SharedLocks` are released
at every switch.

## Syncs and busy loops

An executor's task runs at one instant, and its syncs only delay its outputs. Threads communicate through memory, so that
delay cannot hold anything back. A thread is therefore suspended inside the sync, before it takes effect. Other storage calls
are not suspended inside the disk, which is not reentrant there; their points lie in the library, before the call.

A spinning thread sleeps for an eighth of the time that it has spun. By calculation, that rule alone would have charged a
checksum over 20 MB about a minute of virtual time, so a loop with a counter pays a small fraction.

## Preemption

Switches could have been addressed faults or trace events. A PCT run of Ratis has thousands: they would not fit in a seed,
and as events they would count towards a full-size run. Each is instead a hash of the seed, its method and its occurrence.
The shrinker keeps a set of methods, and at the end a set of single switches. The first shrunk finding of the checksum mutant had 3.

Cost, in single runs on a machine with a load of 30 to 60 on 32 cores:

| Change | Before | After |
|---|---|---|
| Ratis: a skip count per method instead of a map lookup and a hash at every point; no point at a table lookup | 37% of the samples | Not profiled again |
| `raft` on JDK 17, all runs preempted (10.7 ms without): a task gets a thread only if a lock may be held, and 1 in 1,024 instead of 256 by chance | 21.0 ms | 15.6 ms |
| The same: track an object only when a site sees it twice in a row | 15.6 ms | 12.3 ms |

I blamed the platform threads for all of that cost. A third of it was the first identity hash code of short-lived buffers
and checksums.

For `raft` I also considered running the event queue inside a preempted task, which needs no second stack. Steps call into
nodes directly, so the cluster's code would have become reentrant. It was not built.

## The watchdog

On platform threads the simulation's own thread is parked most of the time, so the watchdog took a slow class initializer for
a blocked run, and CPU times missed the pooled threads. Both now follow the thread that has the turn.

## Attribution with many remaining switches

The shrinker left 41 switches at 8 sites in a finding of `checksum-instance-shared-between-threads`, because each removal shifts
the schedule. `PreemptionTrial` skipped runs with more than four sites, so the repair named only a crash.

Removing one method's switches from that one schedule is weak evidence, for the same reason. Ranking switches at contended objects
first has no control. Neither was built as the test. The trial keeps one method's switches at a time over 13 schedules:

| Kept switches | Schedules that break the rule | With the finding's cause |
|---|---|---|
| None | 0 | 0 |
| All | 7 | 3 |
| `Encoding.computeChecksum` | 8 | 3 |
| Each of the five other methods | 0 | 0 |

The other methods are the control: a bug that needs only a shifted schedule would recur under them too. A race that needs switches
in two methods, or recurs in fewer than two schedules, is attributed to preemption without a single method.

## The cost for other targets

A target with `threads=none` loses no measurable time to the scheduler. The commit that added it, `fbf4927`, and its parent ran
alternately three times, with equal digests: `check --runs 1500` with three seeds took 430 CPU seconds in all on each, and
`check --target microraft --runs 300` with two seeds 327 against the parent's 340.

`threads=executors` costs `raft` 3%, 4% and 16% more CPU time than `threads=none` in 3,000 small runs on JDK 17 (three seeds, side
by side on one core). Preemption changes the runs: the last campaign has 14% more events, and the first 6% fewer.
