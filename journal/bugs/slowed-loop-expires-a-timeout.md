# A finite loop is slowed until the library's own timeout expires

- State: open
- Found by: an independent model tester
- Test: `LongLoopTest.timeoutDuringASlowedLoopIsAViolationBecauseOfOpenBug`

## Symptom

A correct library waits up to 5 s for a thread that takes 5 million elements from a synchronized cursor, and otherwise throws. It is reported as `node-failed`.
A real processor needs well under a second.

## Cause

The loop records no event and looks like a wait, so it is [slowed down](../long-loops.md). Only the checker's own waits are repeated at processor speed.

## Fix

None yet. The rule for [chains of handoffs](slowed-handoffs-expire-a-timeout.md) does not carry over: a library may have a thread that always spins,
and every failure of its timers would then be inconclusive. That rule also misses a timeout that one thread passes to another.
Both need a second execution of the run, in which each slow loop has its trial from the start.
