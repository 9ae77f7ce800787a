# Queries that wait for the state machine have no limit

- State: fixed
- Found by: an independent model tester
- Test: `BacklogTest.leaderLimitsQueriesThatWaitForTheStateMachine`

## Symptom

Queries that arrived faster than the state machine answered were never rejected, and exhausted the heap.

## Cause

The limits counted a query only until a quorum had confirmed it.

## Fix

Both limits, by count and by bytes, include the queries in the apply queue.
