# `--restored` is forgotten after a storage error

- State: open
- Found by: an independent model tester
- Test: `CopyDetectorTest.keepsRestoredOptionAfterWriteError`

## Symptom

A former only voter started on a volume snapshot with `--restored`. It exited on a full disk, or was stopped while its trace's disk hung. After a plain start it led alone.

## Cause

The start ended before it had saved the option.

## Fix

None exists for a disk that accepts no write. For the trace's disk, the server could save the option before it starts the recorder. That was not tried.
The manual says to repeat the option until the node answers.
