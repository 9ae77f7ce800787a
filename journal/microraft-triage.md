# Telling MicroRaft's bugs from ours

## Problem

The first campaigns on MicroRaft raised alarms in a quarter of their runs. A third-party release is not
a known-good build, so "zero alarms" could not be the test. A finding also groups runs by rule, not by
cause: the two `no-progress` groups turned out to hold five bugs.

## Method

Reading each group's shrunk example finds only its most common cause. So each cause was also fixed in a
scratch copy of the 0.9 sources, and the campaign was run again with `--library`. What remained was a new
bug or a false alarm.

| Build | Runs | Violations | What remained |
|---|---|---|---|
| 0.9 | 50,000 | 1,130 | M7 and a false alarm, besides M1-M6 from smaller campaigns |
| M1-M6 fixed | 50,000 | 28 | M7, M8, M9, that false alarm |
| M1-M9 fixed | 50,000 | 2 | M10, M11 |
| M1-M11 fixed, new seed | 50,000 | 0 | |
| The same, after the generator was widened | 50,000 | 0 | |

The copy is not committed. Each bug then got a scenario that does not depend on its seed (at least 19 of
20 seeds show it), and a test on real SQLite files without the simulator. Shrunk findings were not
used as regression files: they depend on exact timing, which any change to the engine moves.

## Our mistakes

| Symptom | Cause | Fix |
|---|---|---|
| `wrong-voters` in 148 of 600 runs | A follower acknowledges a configuration entry, and adopts it later in the same task. The model checked the voters at every send | One acknowledgement may precede the adoption, since it uses no quorum. Holding messages back in the adapter was rejected: it would hide a send before a sync |
| `acknowledged-before-durable`, 4 of 5,000 | The library sends an acknowledgement to a null leader, which the adapter turned into node -1, equal to "this term has no leader" | The transport drops it, as a real one must |
| `acknowledged-before-durable`, 4 of 50,000 | A re-elected leader treats its unflushed entries as flushed. The adapter reported no notice, but in both stores saving the term had flushed them | The adapter reports that flush. `RaftStore` does not promise it, so a store with a separate term file may lose these entries; that was not tested |
| A finding dropped as "not deterministic" | Shrinking began by turning a step's count of 0 into 1. The first guess was the JIT compiler, but it failed in a cold JVM too | Level 0 leaves a step unchanged |
| 267 of 600 runs were errors | The pattern for `Object.wait` matched `waitingQueriesCount` | It includes the parenthesis |
| `cannot-restart` in every run with one `--library` jar of two | A missing class counted as the library's failure | A `LinkageError` is an error; so is an unusable library setting |

One was avoided by reading: a MicroRaft node terminates when it applies its own removal, also when it
replays it, and the library refuses to add an initial member as a learner. Adding a removed node again is
therefore a capability that a target declares.

## Swallowed exceptions

MicroRaft logs most exceptions and carries on; M5, M6 and M9 begin that way. Reporting each as a failure
would split the `no-progress` groups by cause, but an exception with no effect would be an alarm. Only
effects are judged. `replay --log` shows the exceptions.

## Size

The aim was 500 lines. The adapter has about 800 without comments and imports. Serialization, which the SQLite
store requires of every user, the model store and the journaling wrapper are 370 of them.

## Size and load faults

The library logs the exceptions behind most stalls, so the target now bundles a logger. The 56 stalls of 15,000 default runs
were matched to M5, M6, M9 and M11 by those lines, and four without any to M8 by their terms and logs.

Declaring `PROGRESS_UNDER_LOAD` was a mistake, and was undone. 16 of about 2,000 runs stalled under load, with M12's symptom. Then one
exhausted a 3 GB heap, because the store's journal keeps each of the hundreds of snapshots of such a stall.

A snapshot of 63,000 chunks on the SQLite store held a campaign for over seven minutes, so `SizeLimits` has a chunk count.
