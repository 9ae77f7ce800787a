# `replay --bisect` called a build good whose run still stalled

- State: fixed
- Found by: an independent campaign tester
- Test: `BaselineIT.stallWithoutTheLoadSettingsIsNoFix`

## Symptom

A `no-progress` finding of 0.3.0 lacks the load settings. On a library with the bug, `replay` was inconclusive, but `--bisect` exited with 0.

## Cause

The [fix for reruns](load-stall-finding-reads-as-fixed.md) missed `BisectCheck`, for which a quarter of passing variants was enough.

## Fix

For such a finding, an undecided stall of its own run or of any variant gives 125 and names the setting.

This fix also added a branch for an own run with the verdict `error`. It was unreachable and is removed: such a run throws, and `ReplayCommand`
turns that into 125. `BisectIT.errorInTheOwnRunIsSkippedAlthoughAllVariantsWouldPass` covers it.
