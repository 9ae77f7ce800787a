# `System.nanoTime` did not advance across a sync

- State: fixed
- Found by: an independent model tester
- Test: `ExecutorTasksTest.clockAdvancesAcrossSync`

## Symptom

A library that divides by the duration of a sync failed with `ArithmeticException`. Java allows two equal readings, but Linux
never gives them around a sync.

## Cause

A sync that does not suspend its caller leaves virtual time unchanged.

## Fix

Each such sync adds 1 ns to the node's monotonic clock. The task's own time was rejected as the clock, because it runs
backward between executors. Without `threads=simulated`, a caller therefore still cannot measure a slow sync.
