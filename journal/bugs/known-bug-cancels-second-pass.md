# A muted or pre-existing bug cancelled a sweep's second pass

- State: fixed
- Found by: an independent model tester
- Test: `FirstCrashSelectionTest.onlyABlockingFindingSavesTheSecondPass`

## Symptom

A sweep of a library with a known bug exited with 4, and missed a new bug that only the second pass shows.

## Cause

Any violating run saved the second pass.

## Fix

Only a finding that is not muted does, and none in a gate. Such a sweep now takes about as long as one that passes.
