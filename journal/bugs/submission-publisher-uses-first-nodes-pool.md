# `new SubmissionPublisher<>()` used the first node's common pool

- State: fixed
- Found by: an independent model tester
- Test: `JdkLeakTest.eachNodePublishesOnItsOwnPool`

## Symptom

The second node's publisher woke a thread of the first, which ended the run with an error.

## Cause

Its static field `ASYNC_POOL` was shared. Only that of `CompletableFuture` was redirected.

## Fix

Both are redirected to the node's common pool.
