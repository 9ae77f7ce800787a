# A sweep was inconclusive if a damaged node rightly refused to start

- State: fixed
- Found by: an independent model tester
- Test: `SweepTotalsTest.exemptRefusalToStartDecidesACrashPoint`

## Symptom

A sweep of a script with `damage_disk` ended with status 3 on the bundled library, although every run passed.

## Cause

A sweep required a recovery or a violation at each crash point. An excused refusal to start is neither.

## Fix

A refusal of the crashed node in a run that passes decides the crash point, and its row shows `none (start refused)`.
Accepting every run with `excused-by-damage` was rejected: damage to another node would hide a node that never restarted.
