# After a damaged disk, `validate` reported the good server

- State: fixed
- Found by: an independent model tester
- Test: `RecordingObserverTest`, `IncarnationEndTest.leavesDamageOfUnknownCauseUndecided`

## Symptom

A flipped bit in a snapshot and the documented repair gave `cannot-restart`.

## Cause

The server recorded a stop without an injected fault, and the format had no way to say that the cause is unknown.

## Fix

The new failure kind `damage_detected` is inconclusive. Recording `fault_injected` would pass every recovery bug. The first such
record raises the manifest to version 2, which earlier releases refuse. A stop that an earlier release recorded stays a violation.
