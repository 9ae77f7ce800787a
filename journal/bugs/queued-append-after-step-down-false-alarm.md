# An append request that was queued across a step down raised a false alarm

- State: fixed
- Found by: a code review
- Test: `SingleGapTest.infersNoLeadershipFromARequestQueuedBeforeAStepDown`

## Symptom

A leader with an earlier gap steps down, sends a queued request, and learns of its successor's commit. `validate` reported `commit-without-quorum`.

## Cause

`LeaderGapRules.recordAppendRequest` took the request for proof that the node still led.

## Fix

After a recorded `stepped_down`, no leadership is inferred until the next gap.
