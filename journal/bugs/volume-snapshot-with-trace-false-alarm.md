# `validate` blames the server after an unannounced restore of its storage and its trace

- State: open
- Found by: an independent model tester
- Test: `known-bugs/volume-snapshot-with-trace-false-alarm/repro`

## Symptom

One of three voters returned to a volume snapshot that included its trace, and started without `--restored`. It caught up, and no write was lost.
`validate` reported `durable-entry-lost`, because a peer had recorded a later acknowledgement.

## Cause

The recorder [detects a rollback](w24-validate-alarms-after-safe-restore.md) by comparing the node's directory with its trace.
Both rolled back together, so it recorded the disk as `retained`.

## Fix

None exists without evidence from outside the volume. The same files result if a crash loses the trace's tail, and a faulty library loses
the entries that it acknowledged in that tail. That trace must be rejected.

- The library learns of the rollback from its peers, but it learns of its own data loss in the same way.
- Recording `unknown` at every start would make every real loss inconclusive.

`--restored` prevents the alarm, and so does a `--trace-output` on another volume.
