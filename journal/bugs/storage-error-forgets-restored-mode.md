# `--restored` is forgotten after a storage error

- State: fixed
- Found by: an independent model tester
- Test: `CopyDetectorTest.keepsEvidenceAfterWriteError`

## Symptom

A former only voter started on a volume snapshot with `--restored`. It exited on a full disk, or was stopped while its trace's disk hung. After a plain start it led alone.

## Cause

The start ended before it had saved the option.

## Fix

The option is deleted: a node is repaired by starting it empty. A detected copy is marked as lost in its hard state before the
markers are renewed, so a failed write leaves the evidence for the next start.
