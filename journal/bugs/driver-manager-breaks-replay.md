# A workload that uses `DriverManager` does not replay

- State: open
- Found by: a code review
- Test: `known-bugs/driver-manager-breaks-replay/repro`

## Symptom

A connection to an in-memory SQLite database makes the run "not deterministic", also with 0.3.0. Calling the driver directly works.

## Cause

Unknown.

## Fix

None was tried yet.
