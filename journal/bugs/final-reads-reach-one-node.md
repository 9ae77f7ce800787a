# A voter that served stale data, or no client, passed

- State: fixed
- Found by: an independent model tester
- Test: `ClientLevelTest.finalReadsReachEveryVoter`, `ClientLevelTest.voterMayRefuseClientsUnlessTheTargetPromisesOtherwise`

## Symptom

A follower that answered reads from a wrong state was asked only by chance. One that refused every client for good passed.

## Cause

The final reads stayed with the node of the last success, and moved on after a failure.

## Fix

All keys are read through each voter. With the new capability `EVERY_VOTER_SERVES`, a write and those reads must succeed there.
