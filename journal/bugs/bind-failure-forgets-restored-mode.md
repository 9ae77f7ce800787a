# `--restored` is forgotten if the port cannot be bound

- State: fixed
- Found by: an independent model tester
- Test: `KeyValueNodeTest.restoredNodeRunsProtocolTasksBeforePortIsBound`

## Symptom

A former only voter started on an old copy with `--restored`, and exited because its port was in use. After a plain start it led alone, and answered a read with old data.

## Cause

The fix for [a restarted backup](restarted-newest-backup-is-discarded.md) made every start wait for the port, so the node never saved that it was lost.

## Fix

A restored start does not wait for the port. Its first write races with a failed bind, as it did before that fix, so repeat the option after any start that fails.
