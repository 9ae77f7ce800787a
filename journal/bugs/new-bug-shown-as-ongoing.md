# A new bug was counted as ongoing

- State: fixed
- Found by: an independent model tester
- Test: `VerdictPropertyTest.ongoingFindingDoesNotHideANewOneOfItsGroup`

## Symptom

The last line said `2 ongoing` on a night with a new finding.

## Cause

A group was ongoing if any of its findings was, and groups are a guess.

## Fix

A group is new if any of its findings is. A known bug with a further signature thus also reads as new for one night.
