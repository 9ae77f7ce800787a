# Parallel runs in a cold JVM twice gave another trace

- State: fixed
- Found by: campaigns on [Ratis](../new-user-trial.md) and [SOFAJRaft](../sofajraft-and-jgroups-targets.md)
- Test: `ColdStartIT`, `ParallelRunIsolationTest`; both pass, and neither reproduces the case of SOFAJRaft

## Symptom

An early run of a campaign had another trace digest than its replay, once on each target.

## Cause

For Ratis, probably a `Thread.yield` in `ConcurrentHashMap.initTable`, after a lost race for a dependency's static map. One added yield
gave exactly the wrong digest. For SOFAJRaft, a race in class initialization fits, without such evidence.

## Fix

Both races were removed. That this cured SOFAJRaft is not proven: the bug is closed because 1,040 cold runs since then had no other digest. A campaign repeats a sample of its runs, and replays
each finding in a fresh JVM.

An independent model tester failed to reproduce it with 24 cold campaigns. Different runs seldom reach a shared object together.
Four equal runs in a new class loader do, because they wait for the same classes. `ColdStartIT` uses that. These figures are from three cores:

| Code | JDK | Target | Runs | With another digest |
|---|---|---|---|---|
| With the yield, and without the lock on `LoggerFactory` | 25 | Ratis | 144 | 9 |
| The same | 25 | SOFAJRaft | 144 | 0 |
| With the yield | 17 | Ratis | 64 | 1 |
| Without that lock | 17 | Ratis | 64 | 0 |
| Unchanged, in 20 JVMs | 25 | Both | 320 | 0 |
| Unchanged, in 50 JVMs, with a longer script | 17 | All five third-party targets | 600 | 0 |
| That of 0.5.0, in 30 class loaders | 17 | Both | 120 | 0 |

So the yield explains Ratis. One execution of `ColdStartIT` would often miss it; `-Dcrashpoint.loaderCount=50` repeats the race.
If it fails, it keeps both traces. A campaign cannot: it stores only the digest of a run, so the first trace is gone when a repeat differs.
