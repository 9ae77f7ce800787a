# A finite chain of handoffs is slowed until the library's own timeout expires

- State: fixed
- Found by: an independent model tester
- Test: `LongLoopTest.timeoutDuringSlowedHandoffsIsInconclusive`, `LongLoopTest.failureThatSlowedHandoffsCannotExplainIsAViolation`

## Symptom

A correct library waits up to 5 s for threads that make 20,000 handoffs without an event, and otherwise throws. It was reported as `node-failed`.

## Cause

Such a chain [counts as a busy loop](../cost-of-a-run.md#busy-loops), and takes about 8 s of virtual time. Only the checker's own waits were repeated at processor speed.

## Fix

The run is inconclusive, and says why, if a thread fails within a second of a timeout that expired while a slow chain of its node was suspended.
A later start of the slowing would only move the threshold, and every endless chain would pay for it.

A failure on another thread, and a loop in one thread, are [still open](slowed-loop-expires-a-timeout.md).
