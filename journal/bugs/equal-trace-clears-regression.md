# One run that also reached an old bug cleared a regression

- State: fixed
- Found by: an independent model tester
- Test: `GateIT.aRunThatAlsoReachesAnOldBugDoesNotClearARegression`, `FindingComparisonTest`

## Symptom

`check --against` exited with 4 for a new recovery bug in 94 of 200 runs.

## Cause

A run of the old build with the same trace and any violation counted as the finding under another name. But a run that ends at an old bug
can get the signature of a regression at one of its earlier crash points.

## Fix

The old cause must be of the same kind, and the variants must agree. [merge-gate.md](../merge-gate.md#an-equal-trace-is-not-enough) has the rule.
