# A wrapped `OutOfMemoryError` passes in one process

- State: fixed
- Found by: an independent model tester
- Test: `SimulationTest.caughtWrapperOfOutOfMemoryErrorEndsRun`

## Symptom

A library exhausts the heap in a reflective call and catches the `InvocationTargetException`. A local `check` passes, and a fleet reports an error.

## Cause

`UnsupportedCalls.checkCaught` tests the exception and not its causes. So do `MonitorCalls.shouldSkipHandler` and `SandboxTaskRunner.noteCaughtException`.

## Fix

The first two now test the root cause, as the classifier of failures does. The third runs only after the second.
