# A sweep passed although it checked no recovery

- State: fixed
- Found by: an independent model tester
- Test: `SweepTotalsTest.sweepWithOnlyRefusedStartsIsNoPass`, `phaseWithOnlyRefusedStartsIsNoPass`

## Symptom

With `damage_disk` in its script, a sweep passed a known mutant. The node had refused every start.

## Cause

Since [an earlier fix](sweep-after-damage-is-inconclusive.md), an excused refusal decides its crash point, and nothing required any other result.

## Fix

A refusal counts only if the same profile, node and phase have a crash point with a recovery or a violation. The first fix left out the
phase, so a crash before the damage satisfied it.

A tester's script still passes `log-dropped-before-snapshot-durable`, because the later points of its install do have recoveries.
At the earlier ones, the damage makes the refusal legal, and their rows read `unknown`. No run of that script breaks a rule.
