# A stored finding whose timing changed replays as a pass

- State: open
- Found by: a code review
- Test: `known-bugs/retimed-finding-replays-as-pass/repro`, `ReplayIT.findingThatDoesNotRecurOnItsOwnBuildIsNoPass`

## Symptom

The S2 file of 0.2.0 replays as `pass` on a SOFAJRaft that still has the bug.

## Cause

Its bug needs a timing, which came from a hash order that 0.2.0 simulated wrongly. The file has no fault that could be missed, and
all its steps complete.

## Fix

In part. A run that misses a fault was already inconclusive. So is now a finding that does not recur on the build that it names.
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
