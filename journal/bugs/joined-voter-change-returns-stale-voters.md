# A repeated voter change got 200 from a deposed leader

- State: fixed
- Found by: an independent tester of the fixes of the Raft library
- Test: `InterruptedVoterChangeIT.isolatedLeaderDoesNotJoinPendingChange`

## Symptom

A leader was cut off during `PUT /v1/voters` with `A,B,C`, while it removed a leftover learner. Its successor acknowledged `A,C,D`.
A later request for `A,B,C` at the first leader got 200 with those voters, but the voters stayed `A,C,D`.

## Cause

Since the fix of [slow catch-ups](voter-is-never-added-if-transfer-exceeds-60-s.md), a repeated request shared the result of the pending change.
That result can be older than the request.

## Fix

A request joins the pending change only after a linearizable read, which fails at a deposed leader. That costs one heartbeat round.
The test checks the refusal. The stale 200 needs an election before the first leader steps down, and was shown with a proxy between server processes.
