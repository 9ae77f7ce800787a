# The default campaign misses bugs that upstream has fixed

- State: open
- Found by: [a score on upstream bugs](../second-upstream-score.md)
- Test: none in CI; `benchmarks/version-pairs/score` needs about half a CPU hour for each release

## Symptom

The campaign missed 6 of 12 blind bugs, and 3 of 24 known ones.

## Cause

The Kafka adapter copies a response's file range at once, so no truncation can precede the send (KAFKA-18723). Stalls that share a
signature keep only one run. The miss of SOFAJRaft #764 is unexplained.

## Fix

Only the cause of [one miss](adapters-ignore-unanswered-requests.md) is fixed. The others had no attempt, and the score was not repeated.
