# Below claim level LOG, a sweep skips second crashes that lose acknowledged entries

- State: fixed
- Found by: an independent model tester
- Test: `CrashKeyTest`

## Symptom

A library that acknowledges before its sync after a restart passed a complete sweep. The second crashes were skipped because their disk repeated. The sweep by recovered state finds that library through other crashes, but had the same key.

## Cause

The key of a crash copied some of the obligation's bounds, and lacked the only one on the log below `LOG`, and that of an acknowledged snapshot. Each group also had the first group's workload obligation.

## Fix

`RecoveryObligation.LowerBounds` holds every bound, and the key holds that record.

## Cost

Below `LOG`, a sweep judges more crashes.
