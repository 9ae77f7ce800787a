# A server that never drops a voter passes

- State: fixed
- Found by: an independent model tester
- Test: `ClientLevelTest.removedNodeDoesNotCountInTheFinalMajority`

## Symptom

A server acknowledged a change from A,B,C to D,E,F, kept its quorums on A,B,C, and passed.

## Cause

The final check isolated only a minority of the requested voters, so the removed nodes supplied the quorum.

## Fix

Every started node outside the voters is isolated too, also for a group of one or two.
