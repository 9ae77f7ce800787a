# In a gate, an old bug caught any canary

- State: fixed
- Found by: an independent model tester
- Test: `GateIT.aBugOfTheOldBuildCatchesNoCanary`

## Symptom

On a library with old bugs, `require.canary` held for a canary without a bug of its own.

## Cause

Any finding that was not muted counted, and a gate needs no mutes.

## Fix

A finding does not count if the baseline, a replay or one batch of variants shows it on the old build. An old bug that none of these shows can still catch the canary.
