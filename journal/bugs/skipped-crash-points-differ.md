# Crash points that the search skips can give new states

- State: not a bug
- Found by: a code review
- Test: `RecoveredStateStrategyTest`

## Symptom

In a default campaign of 2,629 runs (seed 901), 1,014 of 2,585 audited points gave a state key that was new to their task. None
gave a violation.

## Cause

A run probes a sample of its points. A crash context ranks points, and does not claim that they are equal. The only exact skip
reuses a recovery for a disk that is equal in all that it read.

## Fix

None. A violation at an audited point is reported, and no context is ever finished. Probing every point is what a sweep and
`--strategy exhaustive` do.
