# With a hung trace disk, a node does not stop on SIGTERM

- State: fixed
- Found by: an independent model tester
- Test: `TraceRecorderTest.stopsWaitingForBlockedOutput`

## Symptom

The node kept leading after SIGTERM.

## Cause

The shutdown hook waited for the recorder's sync without a timeout. A start did the same.

## Fix

An exit waits for 2 s, and a start for 10 s. The missing events are a gap.
