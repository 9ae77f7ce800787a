# A gap before the first entry turned off the quorum rule for a term

- State: fixed
- Found by: a benchmark
- Test: `SingleGapTest.checksQuorumsAfterAGapBeforeTheFirstEntry`

## Symptom

A trace of `leader-counts-own-unsynced-entry` passed without the `became_leader` of its first leader.

## Cause

After a gap, an append request shows that its sender leads. That was inferred only if the gap affected an index above 0.

## Fix

The condition is removed.
