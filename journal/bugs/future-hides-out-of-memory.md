# A future of the JDK hid an `OutOfMemoryError`

- State: fixed
- Found by: an independent model tester
- Test: `CaughtExceptionTest.reportsOutOfMemoryErrorThatFutureCatches`

## Symptom

With `threads=none`, a run passed although a stage of a `CompletableFuture` had exhausted the heap.

## Cause

Only [the target's handlers](caught-out-of-memory-passes-without-threads.md) report the error, and such a target uses the JDK's own futures.

## Fix

`HandlerRewriter` adds a handler to each method that may allocate, so the error is reported when it leaves the target's code.
A stage that only refers to a constructor or to a method of the JDK has no such handler. Its error is reported when `get` or `join` throws it.
