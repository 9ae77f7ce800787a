# A hash collision after the end of a file was a violation

- State: fixed
- Found by: an independent model tester
- Test: `HashCollisionTest.leavesARefusalUndecidedIfAForwardedCallFollowsTheEndOfAFile`

## Symptom

A call is refused. Another with the same hash is forwarded after the end of its node's file, and applied.

## Cause

Only skipped sequence numbers and lost tails counted as gaps that may hide a call.

## Fix

A received message of kind `other` without its send counts too, and leaves the trace inconclusive.
