# A finite loop that advances only in native memory is reported as endless

- State: open
- Found by: a model review of the known limits
- Test: `LongLoopTest.finiteLoopInNativeMemoryIsHungBecauseOfOpenBug`

## Symptom

A task counts to 20 million in memory from `Unsafe.allocateMemory`, with no other change of state, and is `node-hung`.

## Cause

A loop's state holds only the address. The sandbox knows neither the size of that memory nor whether it has been freed.
By the code, the same holds for a field of one of the library's enum constants that no variable reaches.

## Fix

None yet, and none was built. Counting each write through `Unsafe` as a change would miss calls by reflection or a method handle, and would make a hang that encodes a message inconclusive.
Adding enum constants [like a dependency's objects](loop-over-shared-object-is-reported-as-endless.md) would put a call after each use of a constant.
