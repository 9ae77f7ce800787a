# A handled stack overflow in a thread with a stack of 2 MiB is an escape

- State: open
- Found by: an independent model tester
- Test: `known-bugs/caught-stack-overflow-is-escape/repro`

## Symptom

A thread catches `StackOverflowError`, as it would on a real JVM. The run is an error. It passes with 0.3.0.

## Cause

`SimulatedThread.checkStackOverflow`, from e3b50be6, reports every `stackSize` above 1 MiB, although `SandboxThread` has 4 MiB.

## Fix

Commit dd1117cd raised the limit to 4 MiB. That caused [a false alarm](recursion-within-stack-size-is-hang.md), and was undone.
A larger actual stack would allow a higher limit, and was not tried.
