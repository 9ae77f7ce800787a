# A finite chain of handoffs is slowed until the library's own timeout expires

- State: fixed
- Found by: an independent model tester
- Test: `LongLoopTest.timeoutThatASlowedLoopCausesIsInconclusive`, `LongLoopTest.failureThatASlowedLoopCannotExplainIsAViolation`

## Symptom

A correct library waits up to 5 s for threads that make 20,000 handoffs without an event, and otherwise throws. It was reported as `node-failed`.

## Cause

Such a chain [counts as a busy loop](../cost-of-a-run.md#busy-loops), and takes about 8 s of virtual time. Only the checker's own waits were repeated at processor speed.

## Fix

The failure gets [a second execution](../long-loops.md#a-failure-after-a-slow-loop), and the run is inconclusive.
A later start of the slowing would only move the threshold, and every endless chain would pay for it.
