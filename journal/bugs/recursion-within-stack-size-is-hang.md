# A recursion that fits its thread's stack size was a hang

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.returnsResultOfRareCall`, with `blockOnLargeStack`

## Symptom

A thread with a `stackSize` of 4 MiB recursed 38,000 frames, which a real JVM completes. The workload got `cannot-restart`.

## Cause

Since dd1117cd, an overflow was an escape only if `stackSize` exceeded the actual stack of 4 MiB. That left no margin for rewritten frames,
which have more local variables and operands.

## Fix

The limit is 1 MiB again, a quarter of the actual stack. The recursion is now an escape that names `stackSize`, and no violation; it still does not pass.
The cost is that [a handled overflow](caught-stack-overflow-is-escape.md) above that limit was an escape again, until such threads got their own stacks.
