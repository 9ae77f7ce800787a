# A handled stack overflow in a thread with a stack of 2 MiB is an escape

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.returnsResultOfRareCall`, `endOfNodeFreesLargeStack`

## Symptom

A thread catches `StackOverflowError`, as it would on a real JVM. The run is an error. It passes with 0.3.0.

## Cause

`SimulatedThread.checkStackOverflow`, from e3b50be6, reports every `stackSize` above 1 MiB, although `SandboxThread` has 4 MiB.

## Fix

A thread that asks for more than 1 MiB runs on a platform thread of its own (`LargeStack`), with four times that size, like every other thread.
Only an overflow in a thread that asked for over 64 MiB is still an escape.

Raising the limit alone had caused [a false alarm](recursion-within-stack-size-is-hang.md). A larger stack for all threads was rejected by argument:
a recursion that overflows a real default stack would pass, and each pooled thread that has overflowed keeps its whole stack in memory.
