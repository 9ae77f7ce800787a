# A repetition that outlasted the deadline counted as a difference

- State: fixed
- Found by: an independent model tester
- Test: `VerdictDeadlineIT.aRepetitionThatOutlastsTheDeadlineIsNoDifference`

## Symptom

A campaign of the good library was an `error`, and said that a repetition had differed.

## Cause

An abandoned repetition was recorded like a failed one, and one task repeated eight runs in sequence.

## Fix

It makes the check inconclusive, and says to raise the limit. With a time limit, each task repeats one run.
