# An endless loop that counts its retries is inconclusive

- State: open
- Found by: a model review of [the treatment of long loops](../long-loops.md#what-it-costs)
- Test: `LongLoopTest.endlessLoopWithACounterIsInconclusiveBecauseOfOpenBug`

## Symptom

`for (long count = 0; !ready; count++) {}` never ends. Release 0.4.0 reported `node-hung`. The run is now inconclusive, and names the loop.

## Cause

A loop is a violation only if its state repeats, and the counter is part of that state.

## Fix

None. Leaving integer local variables out of the state was tried. That reports this loop, but also a finite sum of 600 million numbers, which is a false alarm.
5 of the 69 tests of `LongLoopTest` changed their result.

Omitting only a counter that nothing reads would be sound, but a real loop compares or logs its counter. That was not built.
