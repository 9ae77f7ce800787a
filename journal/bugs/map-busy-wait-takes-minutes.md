# A busy wait on a map takes minutes, and so does a real hang

- State: fixed
- Found by: an independent model tester
- Test: `SchedulingTest.busyWaitNeedsFewIterations`, with `countMapPolls`

## Symptom

A wait of 100 ms on `map.get(key).matches(...)` passed after 220 s on a loaded machine, and after 5 s with 0.3.0.
A real hang that 0.3.0 reports after 23 s had no verdict after 12 minutes.

## Cause

`LoopMeter` takes a loop with calls and no recognized poll for a computation. A JDK call costs 2 units, however long it takes.

## Fix

The absence of a poll no longer suffices. A loop [advances in a callee](loop-in-callee-becomes-stall.md) only if it also changes state:
it assigns a field or an array's counter, moves a cursor, or adds to a collection or a stream. The wait and the hang take as long as with 0.3.0.

Undoing that fix was rejected, because it would restore a false alarm. A lower limit for computations would only trade one bug for the other.
