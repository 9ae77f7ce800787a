# A refused voter change removed a learner

- State: fixed
- Found by: an independent tester of the Raft library
- Test: `InterruptedVoterChangeIT`

## Symptom

`PUT /v1/voters` with two voters got 409, but committed the removal of a learner that an interrupted change had left.

## Cause

The server removed such learners before the library validated the change.

## Fix

It removes them after the change. If that fails, the response is still 200 and lists them, and the periodic removal follows.
