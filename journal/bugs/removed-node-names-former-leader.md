# A node that cannot campaign named its last leader for ever

- State: fixed
- Found by: an independent model tester
- Test: `ElectionAvailabilityTest.removedNodeForgetsItsLeader`

## Symptom

A removed node forwarded each request to a paused former leader, and answered 504.

## Cause

Only a campaign cleared the known leader.

## Fix

Every follower forgets its leader at the election timeout.
