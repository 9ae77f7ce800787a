# An upgrade sweep loads the library again for each run of its second pass

- State: fixed
- Found by: an independent model tester of the sweep's second pass
- Test: `SecondPassTest.viewsOfABuildShareItsInstrumentedCopy`

## Symptom

In one sweep of the bundled library with `--upgrade-from`, the heap after a collection grew from 17 to 204 MB, until a full collection left 40 MB. The verdict was right. No larger library was measured.

## Cause

`RunContext.restrictClaims` calls `LoadedTarget.withTarget` for every run. That passed `saltedCopy` on, but created a new `instrumentedCopy`, so `hashBranches` loaded and rewrote the build again.

## Fix

`withTarget` passes `instrumentedCopy` on too. In one such sweep, `RaftNode` is loaded 5 times instead of 75.
