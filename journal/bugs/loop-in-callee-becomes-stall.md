# Some finite loops count as busy waits

- State: fixed
- Found by: an independent model tester
- Test: `LongLoopTest.loopThatEndsPasses`, `scriptedStepOutlastsALoopThatEnds`

## Symptom

With `threads=simulated`, 5 million iterations of `while (cursor.advance())` took minutes of virtual time, which can give `no-progress`.

## Cause

[Advancing loops](long-loop-becomes-stall.md) were recognized only by their own instructions.

## Fix

A callee that both synchronizes and advances looks exactly like a wait, so no guess can be right. The guess now affects only speed:
a wait that fails while a loop is slowed down is [repeated at processor speed](../long-loops.md).
