# A handled stack overflow in a thread with a stack of 2 MiB is an escape

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.returnsResultOfRareCall`, with `catchStackOverflow`

## Symptom

A thread catches `StackOverflowError`, as it would on a real JVM. The run is an error. It passes with 0.3.0.

## Cause

`SimulatedThread.checkStackOverflow`, from e3b50be6, reports every `stackSize` above 1 MiB, although `SandboxThread` has 4 MiB.

## Fix

The limit is the real stack size, 4 MiB. Above that an overflow stays an escape, because a real JVM might have completed the recursion.
