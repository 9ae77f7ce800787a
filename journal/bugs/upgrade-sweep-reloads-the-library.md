# An upgrade sweep loads the library again for each run of its second pass

- State: open
- Found by: an independent model tester of the sweep's second pass
- Test: none yet

## Symptom

In one sweep of the bundled library with `--upgrade-from`, the heap after a collection grew from 17 to 204 MB, until a full collection left 40 MB. The verdict was right. No larger library was measured.

## Cause

By reading: `RunContext.restrictClaims` calls `LoadedTarget.withTarget` for every run. That passes `saltedCopy` on, but creates a new `instrumentedCopy`, so `hashBranches` loads and rewrites the build again.

## Fix

Not attempted. `withTarget` should pass `instrumentedCopy` on too.
