# A sweep passed although it checked no recovery

- State: fixed
- Found by: an independent model tester
- Test: `SweepTotalsTest.sweepWithOnlyRefusedStartsIsNoPass`

## Symptom

With `damage_disk` in its script, a sweep passed a known mutant. The node had refused every start.

## Cause

Since [an earlier fix](sweep-after-damage-is-inconclusive.md), an excused refusal decides its crash point, and nothing required any other result.

## Fix

A refusal counts only if the same profile and node have a crash point with a recovery or a violation.
