# A busy wait on a map takes minutes, and so does a real hang

- State: fixed
- Found by: an independent model tester
- Test: `LongLoopTest.loopThatEndsPasses` (`awaitMapValue`, `carryValueWhileWaiting`)

## Symptom

A wait of 100 ms on `map.get(key).matches(...)` passed after 220 s on a loaded machine, and after 5 s with 0.3.0.
A real hang that 0.3.0 reports after 23 s had no verdict after 12 minutes.

## Cause

`LoopMeter` takes a loop with calls and no recognized poll for a computation. A JDK call costs 2 units, however long it takes.

## Fix

A loop that may be a wait runs at processor speed for 40 million units, not 2,000 million. The wait above makes 5.7 million polls
whatever its duration, against 57 million for each 100 ms. A finite loop beyond that limit is [confirmed](../long-loops.md), and is no false alarm.

The old test allowed 5 million polls. `SchedulingTest.finiteLoopTakesLittleVirtualTime` requires processor speed for 5 million iterations
of the same shape and cost, so no limit passes both. The test now allows 10 million polls for a wait that is ten times as long.

Commit dd1117cd took a loop for a computation only if it also changed state. That caused [a false alarm](finite-jdk-loop-becomes-stall.md), and was undone.
