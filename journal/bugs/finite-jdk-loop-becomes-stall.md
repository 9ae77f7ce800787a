# A finite loop over an object of the JDK was a stall

- State: fixed
- Found by: an independent model tester
- Test: `SchedulingTest.finiteLoopTakesLittleVirtualTime`, with `bitSet` and `position`

## Symptom

A workload that cleared the 5 million bits of a `BitSet` one by one got `cannot-restart`. So did loops of `Buffer.position` and `StringBuilder.setLength`.

## Cause

Since dd1117cd, a loop without a counter was a computation only if it changed state. The list of mutating calls of the JDK was incomplete.

## Fix

That condition and its list are removed. A longer list would still miss methods and dependencies.
The cost is that [a busy wait on a map](map-busy-wait-takes-minutes.md) is slow again, which gives no wrong verdict.
