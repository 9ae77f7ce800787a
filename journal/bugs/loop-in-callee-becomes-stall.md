# Some finite loops count as busy waits

- State: open
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.failsComparisonBecauseOfOpenBug`; for the fixed part, `SchedulingTest.finiteLoopTakesLittleVirtualTime`

## Symptom

With `threads=simulated`, 5 million iterations of `while (cursor.advance())` took minutes of virtual time, which can give `no-progress`.

## Cause

[Advancing loops](long-loop-becomes-stall.md) were recognized only by their own instructions.

## Fix

In part. A wait must poll something: a lock, an atomic or volatile variable, the clock or a yield. `LoopMeter` now treats a slice with calls
and without a poll as computation. A busy wait [whose poll is not recognized](allocating-busy-wait-does-not-end.md) costs more real time as a result.

A callee that both synchronizes and advances looks exactly like a wait. So does a loop with a counter after half a second of computation.
Running those at a processor's speed would make each real busy wait cost its whole virtual duration, in each run of the shrinker too.
