# Every handler called an overriding `getCause`

- State: fixed
- Found by: an independent model tester
- Test: `CaughtExceptionTest.handlerCallsNoOverrideOfGetCause`

## Symptom

A correct workload got `cannot-restart`. It caught an exception whose `getCause` throws, and never called that method.

## Cause

[The search for a wrapped `OutOfMemoryError`](wrapped-out-of-memory-passes.md) called it at the start of each handler.

## Fix

That search ends at a class of the target that overrides `getCause`.
