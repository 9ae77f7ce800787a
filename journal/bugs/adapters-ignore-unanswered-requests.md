# An unanswered request passed on Ratis, Kafka and jgroups-raft

- State: fixed
- Found by: [a score on upstream bugs](../second-upstream-score.md)
- Test: `UnansweredRequestIT.reportsRequestThatNeverCompletes`

## Symptom

A future that never completed gave no finding. The default campaign missed RATIS-2044, an unanswered read.

## Cause

These adapters never called `reportRequest`.

## Fix

They report each future of the library, which a clean stop excuses. Kafka has one only for a voter change. A write through
jgroups-raft's `REDIRECT` is not reported, because by design only the caller's timeout ends it after a lost leader.

The sample below is of generated runs without probes or large sizes. Most had the `process` model, so that fewer ended in a known bug.

| Target | Runs | Passed | Had an unanswered request |
|---|---|---|---|
| Ratis | 614 | 415 | 0 |
| Kafka | 1205 | 650 | 0 |
| jgroups-raft | 799 | 284 | 1 |

That finding is J34, model-labelled from its trace and the library's sources. The campaign for RATIS-2044 was not repeated, and
[other upstream bugs](upstream-bugs-are-missed.md) have other causes.
