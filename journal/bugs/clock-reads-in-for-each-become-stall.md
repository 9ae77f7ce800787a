# Clock reads in `forEach` or `removeIf` become a stall

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.returnsResultOfRealThreads`

## Symptom

With `threads=simulated`, a `removeIf` that reads the clock for each of 20,000 elements takes 19.7 s of virtual time.

## Cause

Each clock read is charged as a poll. The loop is inside the JDK, so nothing marks it as advancing.

## Fix

Before the scheduler suspends a polling thread, `BulkOperations` looks for a stream or a bulk method such as `forEach` on its stack.
With one, the thread counts as computing. A `Thread.yield` in a loop with a counter does too, and costs a microsecond.

A busy wait costs one stack walk for each suspension. One inside a callback, or with a counter and a yield, runs at about real-time
speed for its first 0.5 s. Charging every clock read as advancing would have given that cost to all busy waits.
