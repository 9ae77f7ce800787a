# A finding passed on its own build in every command but a plain `replay`

- State: fixed
- Found by: an independent model tester
- Test: `ReplayIT.findingThatDoesNotRecurOnItsOwnBuildIsNoPass`, `CrashpointTest`

## Symptom

A finding needed a `-D` option. Without it, `replay --config`, `check` and JUnit passed its file, and `--bisect` answered `good`.

## Cause

Only `replay` compared the builds, and it took `--config` to mean a seed.

## Fix

All four use `FindingRerun.checkOwnBuild`, and are inconclusive.

The test's assertion on `check` at first passed without the fix: its scenario had no write, which is inconclusive too. It now has one,
and the test asserts the reason.
