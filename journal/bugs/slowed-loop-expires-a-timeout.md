# A finite loop is slowed until the library's own timeout expires

- State: fixed
- Found by: an independent model tester
- Test: `LongLoopTest.timeoutThatASlowedLoopCausesIsInconclusive`, `LongLoopTest.failureThatASlowedLoopCannotExplainIsAViolation`

## Symptom

A correct library waits up to 5 s for a thread that takes 5 million elements from a synchronized cursor, and otherwise throws. It was reported as `node-failed`.
A real processor needs well under a second.

## Cause

The loop records no event and looks like a wait, so it is [slowed down](../long-loops.md). Only the checker's own waits were repeated at processor speed.

## Fix

A failure after a slow loop gets [a second execution](../long-loops.md#a-failure-after-a-slow-loop). The run above is inconclusive, and names the loop.

The first fix covered only a running node, so the same wait in a recovery was still `cannot-restart`. An audit found that; see
`LongLoopTest.timeoutThatASlowedLoopCausesInARecoveryIsInconclusive`.
