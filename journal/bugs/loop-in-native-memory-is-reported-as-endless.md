# A finite loop that advances only in native memory is reported as endless

- State: open
- Found by: a model review of the known limits
- Test: `LongLoopTest.finiteLoopInCopiedMemoryIsHungBecauseOfOpenBug`; for the fixed part, `loopThatAdvancesInNativeMemoryIsInconclusive`

## Symptom

A task counts in memory from `Unsafe.allocateMemory`, with no other change of state, and is `node-hung`.

## Cause

A loop's state holds only the address. The sandbox knows neither the size of that memory nor whether it has been freed.

## Fix

Partly. Native memory affects a loop only through what the loop reads. So two cycles are equal only if they got the same numbers from `Unsafe`, a `MemorySegment`, reflection and method handles.
A hang that only writes, or reads the same values, is still a violation. Counting each write as a change would have made it inconclusive.

A loop that reads its progress only by a bulk copy, such as `Unsafe.copyMemory`, is still reported. By the code, so is one that reads it only through JNI.
Counting each bulk copy as a change removed that false alarm. But it also removed the violation of a real hang that polls by a copy, `awaitCopiedMemory` in `LongLoopTest`, so it was undone.
Comparing the copied bytes would decide both. It needs the arguments of each copy and indirect call, in the buffer code of dependencies too, and was not built.
