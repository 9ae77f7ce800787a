# `--restored` is forgotten if the port cannot be bound

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../restore.md)

## Symptom

A former only voter started on an old copy with `--restored`, and exited because its port was in use. After a plain start it led alone, and answered a read with old data.

## Cause

The fix for [a restarted backup](restarted-newest-backup-is-discarded.md) made every start wait for the port, so the node never saved that it was lost.

## Fix

The server saves `--restored` in `marker-state` before it binds the port, as it does for a detected copy.
Until the node is confirmed, `--trust-disk` therefore needs `--restored` too.

A first fix only let a restored start skip the wait. Its write raced with the exit, and lost if a sync took 100 ms or more.
