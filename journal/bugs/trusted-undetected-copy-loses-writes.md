# `--trust-disk` on a volume snapshot loses an acknowledged write

- State: fixed
- Found by: an independent model tester
- Test: `BackupTest.exportTakesTheNewestLogAndChangesNothing`

## Symptom

A bare majority of a lagging node and an undetected copy serves without a write that only the absent voter holds.

## Cause

No running node has the write, or any sign of it.

## Fix

The trusted start is deleted. Running nodes no longer elect a backup: an export chooses the newest history offline, and a
[restore creates a new cluster](../restore.md).
