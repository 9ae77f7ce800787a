# A campaign ends without a report if `library/` holds the adapter API

- State: fixed
- Found by: an independent model tester, as a new user
- Test: `TargetBundleTest.ignoresACopyOfTheAdapterApiInTheLibrary`

## Symptom

`verify-target` passed. `check` made all of its runs, and then exited with 3 and a `NullPointerException`.
Maven lays out such a bundle if the dependency on the API lacks the scope `provided`.

## Cause

The copy's classes counted as the library's, although the parent loader supplies them. The list of uncovered code asked for their bytes.

## Fix

They are no longer library classes. That also keeps their constants out of the search, and their frames out of signatures.
