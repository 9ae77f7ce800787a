# Runs and violations that left no record

## Problem

A library that calls `CompletableFuture.join` blocks the only thread of its run. The local runner waited 30 minutes for
each such run, and at a time limit it discarded every open round. An open-ended campaign passes with any positive run
count, so it passed. Reading the same code showed three more ways to lose a result:

- Finished runs of an open round were discarded at the time limit, violations included.
- A run with a new violation of its own dropped the violation of a probe, and still marked that probe's contexts as known.
- A sweep counted runs by profile, so one node's crash points covered for another's, and a first run that failed read as
  "no crash point".

## Detecting a blocked run

| Option | Result |
|---|---|
| A short wall-clock timeout for each run | Rejected unbuilt: runs take from milliseconds to minutes, and a breakpoint would fire it |
| Intercept each blocking JDK method | Rejected unbuilt: deterministic and instant, but the list is open, and exempted classes are not rewritten |
| Interrupt the thread | Rejected unbuilt: `join` ignores interrupts, and an interrupt closes a `FileChannel` |
| No CPU progress | Rejected unbuilt: a thread at a breakpoint makes none, and a polling loop makes some |
| Sample the thread's state | Chosen |

A run has no reason to wait, except for a lock that another run holds, such as a class loader's. So a sample counts as
blocked if the chain of lock owners does not end at a runnable thread. 50 consecutive samples, 100 ms apart, make the
error. The 5 seconds are slack for a loaded machine, not a measured bound.

The blocked thread is abandoned. The local campaign stops there: continuing would leak a thread and cost 5 seconds for
each blocked run, and the verdict is already `error`. Results are collected in run id order, so the totals still are a
prefix of the campaign. The cost is that a JUnit replay runs on a thread of its own, not the test's.

## Deferred violations

Confirming every violation in the same run needs several violations in a result, and a new stored format. Instead a run
records the id as a feature, forgets its probed contexts, and the totals show a gap until some run reports or repeats it.
Features are stored as 64-bit keys, as before; the top 4 bits now hold the kind. A list of records was the alternative,
with a format migration and larger results.

## The signature switch

`search.signature: logical` had a geometric mean of 4.0 search seconds against 4.4 over 58 mutants, 6.2 against 5.5 on the
two hardest and 7.0 against 7.0 on the nine hardest, on machines that differ by up to a factor of 2. Neither side gains,
so the switch is gone and the default stays. `exact_skips` and `guided_percent` show no gain either, and stay: they are how
skipping repeats and choosing by recovered state are measured.
