# A follower that stored its leader in place of its vote got `double-vote`

- State: fixed
- Found by: a campaign on Kafka 3.9
- Test: `ModelSearchTest.keepsThePromisesWhenALeaderReplacesAVote`, `LegalBehaviourTest`

## Symptom

Kafka 3.9 stores the leader and erases its vote, which is safe. No report of that passed.

## Cause

A stored vote had to stay until the next term.

## Fix

A node may replace its vote with the term's leader, and an adapter reports that leader as `voted_for`. The search found no broken
promise in 16,743 states. An erased vote alone stays a violation: it is the usual bug, after which the node votes again. The
exemption first covered `by_coordinator` too, where a vote names no leader. Kafka 3.9 itself was not run again.
