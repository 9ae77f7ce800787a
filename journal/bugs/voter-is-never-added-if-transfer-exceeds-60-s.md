# A voter whose catch-up took more than 60 s was never added

- State: fixed
- Found by: an independent tester of the Raft library
- Test: `SlowLearnerTest`, `InterruptedVoterChangeIT`

## Symptom

With a snapshot of 200 MB, a link of 3 MB/s and continuing writes, each `PUT /v1/voters` got 409 after 60 s, and the next began at offset 0.

## Cause

`catchUpTimeoutMillis` counted from the request, whatever the progress.

## Fix

It counts from the last time at which a new voter exceeded its highest snapshot offset, or its highest match index up to the catch-up index. Both are bounded, so a change ends.
A first version stopped a leader that was itself a new voter; the default campaign found that in 2 of 3,000 runs (`leaderMayBeOneOfTheNewVoters`).
The server still answers 504 after 90 s. A repeated request now waits for the pending change.
