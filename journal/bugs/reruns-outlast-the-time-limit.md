# Reruns and a fleet's comparisons ignored `--time-limit`

- State: fixed
- Found by: an independent model tester
- Test: `VerdictDeadlineIT.aRerunThatOutlastsTheDeadlineIsNoPass`

## Symptom

Three looping reruns made a night of 40 runs take 504 s, and a gate on a fleet had no bound.

## Cause

Only searches, shrinking and confirmations had a deadline.

## Fix

Both have [one](../verdict-deadline.md), and are never a pass after it. A gate on a fleet now searches for a fifth of its limit, as it does on one machine.
