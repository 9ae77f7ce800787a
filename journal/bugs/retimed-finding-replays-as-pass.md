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
`replay` and the JUnit extension also try other timings of a finding file that passes, and are inconclusive if one shows it
(`ReplayIT.findingThatRecursOnlyWithAnotherTimingIsNoPass`).

The S2 file names no build and no rule, so it equals a scenario that rightly passes. A build id also covers the adapter, so after
an upgrade a bundled target looks like a fixed library. Restoring the old hash order would restore its bug. `saved_findings` and
`replay --bisect` try other timings of a finding file.
