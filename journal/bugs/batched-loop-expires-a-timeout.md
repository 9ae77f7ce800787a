# A finite loop in batches was slowed until a correct timeout expired

- State: fixed
- Found by: an independent model tester
- Test: `LongLoopTest.timeoutThatASlowedLoopCausesIsInconclusive` with `awaitBatchesWithTimeout`

## Symptom

A thread scans 12 batches of a million elements, and writes its progress after each. Another awaits it for 1 s, and a real JVM needs 0.3 s. The run was `node-failed`.

## Cause

The [second execution](../long-loops.md#a-failure-after-a-slow-loop) gave a loop a processor only after 100 ms of suspension. Each event starts a new loop, so each batch was slowed as before, and the failure recurred.

## Fix

That execution gives a loop its trial after 1 ms, from the start of the first slow loop on. Only a loop that is long enough to become slow counts as evidence, so that a short one cannot excuse a real race. A tool's failure and a failed invariant get the same review; no test covers those two.
