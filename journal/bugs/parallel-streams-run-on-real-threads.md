# Some parallel operations ran the library on real threads

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.returnsResultOfRealJvm`, `RealJvmComparisonTest.returnsResultOfRealThreads`

## Symptom

A lambda in `StreamSupport.stream(..., true)` or `Arrays.parallelSetAll` did not see the node's disk, and a correct library
got `cannot-restart`.

## Cause

Only methods named `parallel` and `parallelStream` were intercepted, the latter for three receiver types.

## Fix

`SequentialCalls` runs these operations, and `Arrays.parallelSort`, on their caller. `Arrays.parallelPrefix`, and
`ForkJoinTask.fork` without threads, are escapes.
