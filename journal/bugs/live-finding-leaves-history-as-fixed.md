# A live finding left the baseline when another finding of its group was fixed

- State: fixed
- Found by: an independent model tester
- Test: `VerdictPropertyTest.aFindingThatAnotherBugHidesOutlastsTheFixOfItsGroup`

## Symptom

A regression ended a finding's scenario early, on the night on which another finding of its group was fixed. The history recorded both as fixed, and the next night passed.

## Cause

One fixed finding made its whole group fixed, since a fix often removes the calls that the others need.

## Fix

Only a finding whose scenario merely misses a fault or a step leaves with its group.
