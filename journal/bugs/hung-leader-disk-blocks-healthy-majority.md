# A leader with a hung disk blocked two healthy voters

- State: fixed
- Found by: an independent model tester
- Test: `BacklogTest.leaderThatCannotReadTheSnapshotForItsQuorumStepsDown`, `leaderWithHungDiskStepsDown`

## Symptom

The leader's syncs hung while one follower needed a snapshot. No write was committed for 60 s.

## Cause

The chunks queued behind the blocked sync, and the leader's heartbeats prevented an election.

## Fix

A leader steps down if a chunk has waited for its disk for ten election timeouts in which nothing was committed. It also does so
when its own log lags by twice `maxBacklogBytes`.

[One rule](../stalled-leaders.md) has since replaced the first of these.
