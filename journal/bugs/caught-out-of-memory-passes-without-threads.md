# A library without threads could hide an `OutOfMemoryError`

- State: fixed
- Found by: a code review
- Test: `SimulationTest.caughtOutOfMemoryErrorEndsRunOfTargetWithoutThreads`

## Symptom

A target with `threads = none` caught the error, and its campaign passed. A worker's JVM exits at that error, so a fleet reports an `error`.

## Cause

Only the exception handlers of targets with threads or executors reported it.

## Fix

The handlers of every target report it, and the run is an `error`.
