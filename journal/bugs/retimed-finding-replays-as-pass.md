# A stored finding whose timing changed replays as a pass

- State: fixed
- Found by: a code review
- Test: `ReplayIT.recordedRunOfAnotherReleaseIsNoPass`, `BaselineIT.findingOfAnEarlierReleaseIsFixedOnlyOnceItsFileIsConfirmed`,
  `.ci/previous-release`, `ReplayIT.findingThatDoesNotRecurOnItsOwnBuildIsNoPass`

## Symptom

The S2 file of 0.2.0 replays as `pass` on a SOFAJRaft that still has the bug.

## Cause

Its bug needs a timing, which came from a hash order that 0.2.0 simulated wrongly. The file has no fault that could be missed, and
all its steps complete.

## Fix

A recorded run now names its `simulation_version`. A pass of a recording of another version is inconclusive in `replay`, `check` and the JUnit
extension, `not-reproduced` in a rerun, and a skip in `--bisect` (`RecordingCheck`). Two things changed since that recording, the simulation and
perhaps the library, so the pass cannot be credited to either. A violation still counts, so every stored finding still opens and replays.

The S2 file has no `finding` header. It is recognized as a recording because it pins `scenario_seed` and spells out settings that only
`ScenarioWriter` lists at their defaults. A hand-written scenario is no recording, and keeps its verdict. Treating every file with
`scenario_seed` as a recording was rejected, because scripts use that key too.

The cost: after an upgrade, each saved finding of a fixed bug must be confirmed once on a build with the bug. `crashpoint confirm` does
that (`ConfirmIT`). It accepts only the file's own run, because `replay` on a fixed build does not try the variants of `--bisect`. The check for a truncated file of
0.2.0 was deleted, since no such file is `fixed` unconfirmed.

## Earlier attempts

A run that misses a fault was already inconclusive. So is now a finding that does not recur on the build that it names.
`replay` and the JUnit extension also try other timings of a finding file that passes, and report the run that has its signature
(`BaselineIT.movedBugIsOngoingAndUnreachedCrashPointIsNotFixed`). A first version answered "inconclusive", although it had the violation.
That remains the answer for a file without a signature, whose rule another bug may break
(`ReplayIT.findingThatRecursOnlyWithAnotherTimingIsNoPass`).

The S2 file names no build and no rule, so it equals a scenario that rightly passes. A build id also covers the adapter, so after
an upgrade a bundled target looks like a fixed library. Restoring the old hash order would restore its bug.

`.ci/previous-release` once accepted either verdict for every S2 file, and tried 50 seeds. It now requires the violation from the
unchanged file of 0.3.0. For that of 0.2.0, the pass is an expected failure, and one fixed seed must show the bug.

A further attempt tried other timings of every file, and answered "inconclusive" if one broke any rule. The S2 file then no longer passed.
But of four passing SOFAJRaft runs that `--print-scenario` had written, one became inconclusive, and three took over 45 s on busy cores.
It was dropped, because `replay` must give a run the verdict that its campaign gave it.

Release 0.3.0 also passes the S2 file of 0.2.0. `check` of that file, which searches beyond the one run, had 16 violations in its first 121 runs.
