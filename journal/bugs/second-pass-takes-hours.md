# A sweep's second pass takes hours on a large library

- State: fixed
- Found by: a tester of fixes
- Test: `SecondPassTest.firstCrashesShareTheRunsOfEqualSecondCrashes`, `SecondCrashSelectionTest.equalRepairsGetOneRunForEachSetOfBranches`

## Symptom

The deciding case had 41,911 runs of the bundled library instead of 3,469, and by estimate 200,000 to 3,000,000 of a large one. Every merge gate paid that, and a sweep with the default `runs` could become inconclusive.

## Cause

The fix of a [false pass](sweep-skips-second-crash-that-changes-only-memory.md) ran every distinct second disk after every distinct first one.

## Fix

All first crashes share [one run for each path of a recovery](../sweep-by-recovered-state.md#one-run-for-each-path-of-a-recovery). The deciding case has 5,180 runs of the bundled library.
