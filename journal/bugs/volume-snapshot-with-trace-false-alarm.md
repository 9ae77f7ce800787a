# `validate` blames the server after an unannounced restore of its storage and its trace

- State: fixed
- Found by: an independent model tester
- Test: `RestoreIT.volumeSnapshotCausesNoFalseAlarm`

## Symptom

One of three voters returned to a volume snapshot that included its trace, and started without `--restored`. It caught up, and no write was lost.
`validate` reported `durable-entry-lost`, because a peer had recorded a later acknowledgement.

## Cause

The recorder [detects a rollback](w24-validate-alarms-after-safe-restore.md) by comparing the node's directory with its trace.
Both rolled back together, so it recorded the disk as `retained`.

## Fix

The recorder claims `retained` only if the trace is on another file system than the storage. Otherwise it records `unknown`.
No evidence on one volume tells a snapshot of it from a faulty library that lost entries together with the trace's tail.
The price is that such a real loss is inconclusive there, where it was a violation. It never passes.
