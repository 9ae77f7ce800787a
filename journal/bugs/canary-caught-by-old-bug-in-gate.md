# In a gate, an old bug caught any canary

- State: fixed
- Found by: an independent model tester
- Test: `GateIT.aBugOfTheOldBuildCatchesNoCanary`, `GateIT.aRareBugOfTheOldBuildCatchesNoCanary`

## Symptom

On a library with old bugs, `require.canary` held for a canary without a bug of its own.

## Cause

Any finding that was not muted counted, and a gate needs no mutes.

## Fix

A finding counts only if the [gate's own rule](../merge-gate.md) blames the canary for it: variants of the shrunk run show it with twelve seeds while the old build passes, and none shows it on the old build.
That costs one shrinking and at least 16 batches of variants, on one thread.

A first fix accepted any finding that the baseline, a replay and four batches did not show on the old build. A rare old bug passed that test.

A canary that fails one start in 900 is therefore not caught, although the old build is correct. That is true of the gate: with the same jar as its library, it finds the bug in 1,000 runs and leaves it `undecided`.
