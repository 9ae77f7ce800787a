# A new process had an uptime of eleven days

- State: fixed
- Found by: an independent model tester
- Test: `JdkLeakTest.uptimeCountsFromTheStartOfTheProcess`

## Symptom

A server that limits the duration of its start got `cannot-restart`.

## Cause

`getUptime` returned the monotonic clock, which survives restarts.

## Fix

The uptime and the start time refer to the start of the incarnation.
