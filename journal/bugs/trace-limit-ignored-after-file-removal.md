# A deleted trace file grows without a limit

- State: fixed
- Found by: an independent model tester
- Test: `TraceFileTest.endsAtLimitAfterFileIsDeleted`

## Symptom

An unlinked file reached ten times `trace_limit_bytes`.

## Cause

The recorder measured the files by name, and wrote to an open descriptor.

## Fix

It measures them once at the start, and then counts the bytes that it writes.
