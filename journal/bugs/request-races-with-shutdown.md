# A request that raced with `stopNode` threw an exception

- State: fixed
- Found by: a code review
- Test: `RequestOutcomeTest.requestThatRacesWithShutdownIsUnavailable`

## Symptom

A request could throw `RejectedExecutionException` in place of returning a failed future.

## Cause

The host may shut its executors down between the check for a stop and the submission.

## Fix

After a stop, a rejected request fails with `UNAVAILABLE`, and a rejected message is dropped.
