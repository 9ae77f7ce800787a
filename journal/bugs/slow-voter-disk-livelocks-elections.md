# A voter with slow syncs made every election fail

- State: fixed
- Found by: an independent model tester
- Test: `ElectionAvailabilityTest.voteOfSlowDiskElectsLeaderAfterTheTimeout`

## Symptom

With syncs of 1.1 s on one of the two remaining voters, no leader was elected in 60 s.

## Cause

The vote arrived after the candidate's timeout, and was discarded. The pre-vote grant behind it started the next term.

## Fix

A candidate counts the votes of its term until that term ends. That alone is not enough for five voters, where another node wins
its pre-vote first. So a voter also ignores pre-votes while its vote is being written. Growing timeouts would have slowed the
recovery from every long partition.
