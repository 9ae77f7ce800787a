# A library could swallow a workload's `Error`

- State: fixed
- Found by: an independent tester
- Test: `WorkloadDriverTest.errorIsReportedBeforeTheLibraryCanCatchIt`

## Symptom

A state machine that threw `AssertionError` at every command passed on MicroRaft.

## Cause

The driver reported only exceptions, and MicroRaft catches `Throwable`.

## Fix

The driver reports an `Error` too, and then throws it on, since a crash unwinds the stack with one.
