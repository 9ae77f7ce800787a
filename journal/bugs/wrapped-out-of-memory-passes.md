# A wrapped `OutOfMemoryError` passes in one process

- State: open
- Found by: an independent model tester
- Test: `known-bugs/wrapped-out-of-memory-passes/repro`

## Symptom

A library exhausts the heap in a reflective call and catches the `InvocationTargetException`. A local `check` passes, and a fleet reports an error.

## Cause

`UnsupportedCalls.checkCaught` tests the exception and not its causes. So do `MonitorCalls.shouldSkipHandler` and `SandboxTaskRunner.noteCaughtException`.

## Fix

None was tried yet.
