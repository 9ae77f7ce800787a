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

Partial, and the score was not repeated. The cause of [one miss](adapters-ignore-unanswered-requests.md) is fixed.

The Kafka adapter can now read a response's file range after a delay. `benchmarks/version-pairs/kafka-18723.yaml` then shows KAFKA-18723
on release 4.0.0 in 46 of 800 runs, and 4.4.0 passes all 800. Without the delay, 200 runs on 4.0.0 passed. A first version raised a false alarm on both
releases, because the adapter itself parsed the rewritten bytes.

The default campaign has the delay in a quarter of its runs, but was not shown to find the bug. It needs a follower that hears only from the old leader, while that
leader steps down, truncates and appends within one request timeout.

`runs.ndjson` has the seed of each run of a stall, but the score replays only the shrunk one. SOFAJRaft #764 had no attempt.
