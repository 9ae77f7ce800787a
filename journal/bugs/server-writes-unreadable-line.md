# The server writes a line that `validate` refuses

- State: fixed
- Found by: an independent model tester
- Test: `TraceFileTest.leavesGapForEventBeyondLineLimit`

## Symptom

A `recovered` event with 1,250,000 entries made an NDJSON trace unreadable.

## Cause

Only the reader limited a line.

## Fix

The recorder drops such an event, which is a gap. A higher limit would only move the failure.
