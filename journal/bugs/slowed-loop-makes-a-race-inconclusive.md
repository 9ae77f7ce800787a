# A slowed loop made an unrelated race inconclusive

- State: fixed
- Found by: an independent model tester
- Test: `SlowLoopCheckTest.raceAfterASlowedLoopIsAViolation`

## Symptom

A library runs one slowed, finite loop when it starts, and fails 20 s later in one execution of five, whatever that loop's speed. Of 11 failures in 60 seeds, 9 were inconclusive.

## Cause

Since [every failure after a slow loop is reviewed](late-failure-after-slowed-loop-is-blamed.md), a failure had to recur in one execution with another timing. A race rarely does.

## Fix

Before a run becomes inconclusive, it is executed at processor speed with up to 16 other seeds. A failure that recurs with one of them does not need the slowing, and stands. All 11 are violations now.
A run that stays inconclusive costs 18 executions, and that of a much rarer race usually stays so.

A control with an even slower loop was rejected by argument. It would decide rare races, but a real timeout would vanish from some controls by chance, so a campaign would blame a correct library.
