# Triage in two stages

## Problem

In the first two CPU minutes on Ratis, a campaign made 16 runs. Their first executions, probes and attribution took 15 s. Shrinking took 20 s,
the trials of preemptions 8, the locations 10, the confirming JVM 14, and the compilers 54. A library with old bugs gives about 20 findings
in its first 50 runs, and each held up the search for longer than ten runs.

## What shrinking buys

These are 30 findings of the three large libraries, in a warm JVM. A cold one takes about twice as long.

| Budget, in millions of work units | Steps, geometric mean | With at most 15 steps | Mean CPU seconds |
|---|---|---|---|
| 0 | 62.7 | 0 | 0.08 |
| 0.5 | 16.3 | 11 | 0.24 |
| 1 | 11.2 | 15 | 0.42 |
| 2 | 8.2 | 19 | 0.71 |
| **3, the brief stage** | 6.4 | 22 | 0.93 |
| 4 | 6.0 | 24 | 1.05 |
| **20, the full stage** | 4.2 | 30 | 1.62 |

## Options

| Option | Decision |
|---|---|
| Shrink nothing until the search ends | Rejected. It only moves the work past the time limit, and the first half second removes three quarters of the steps |
| One stage, with a budget that depends on the planned length | Rejected. The only finding of a healthy library would get as little as each of twenty |
| **A brief stage at once, and the full one as the search earns it** | Chosen. It costs a second confirmation, but only campaigns with time to spare pay it |
| Always refine the three most severe findings at the end | Built first. It overran a limit of 120 s by 40 s, mostly to load and compile the instrumented copy |

The search earns refinements by its events, not by its CPU time, so that a run count still determines the results. For the same reason such a
campaign refines only at its end: how many summaries one merge takes depends on the timing.

The first version had a brief budget of 2, and one rate of refinement. After 250 runs on Ratis, only 14 of 42 findings had at most 15 steps and 5 preemptions.
Long findings now go first, and a campaign with a run count refines 15 times as many, since no run waits for them.
The same command then refined 30 of 51 findings, and 34 had at most 15 steps.

A small library keeps one stage. Its instrumented copy loads in a fraction of a second.

## Suspects from stacks

Comparing runs needs an instrumented copy of the library, which took 6 to 8 of the 22 s of a first finding. Trials have already located a storage
cause, so both rankings were compared on 21 crash windows, false claims and mishandled errors. The labels are a model's.

| Cause | Stacks are better | About equal | Spectra are better |
|---|---|---|---|
| A mishandled error | 5 | 6 | 0 |
| A crash window or false claim | 5 | 2 | 3 |

Spectra often name whatever ran just before, such as a leadership check. So a large library's storage causes now take their stacks in both stages,
unless a baseline names changed methods. Stacks lose where the storage call lies below several helper methods.

## The confirming JVM

Seven findings of Ratis took 12.1 s in one child JVM. The first took 3.8 s, and each further small one 1.0.

| Change | Result |
|---|---|
| **An idle JVM lasts three minutes, not 20 s** | On one core, most findings had started a JVM of their own. It now returns a large heap after each replay |
| **No bytecode verification**, which the shrinking JVM has done | 9.4 s |
| **Replays run on a `SandboxThread`** | The lookup of the sandbox had 11% of the profile, since C1 calls native code for each `ThreadLocal` |
| **A JVM for each four cores**, not two in all | With 32 threads and two JVMs, a campaign on Ratis ended 28 s after its limit of 20 s. Not measured again |
| Earlier or later compilation | 9.6 s against 9.4 |
| One class loader for all replays | 5.6 s. Rejected again: a finding that depends on a dependency's first use could be confirmed |
