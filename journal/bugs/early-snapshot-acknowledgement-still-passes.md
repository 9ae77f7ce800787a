# A snapshot request that succeeds early passes while the log is intact

- State: fixed
- Found by: an independent model tester
- Test: `DeclaredPromisesIT.reportsOnlyTheMutant`

## Symptom

`check-examples/snapshot-request-acknowledged-early` passes a script in which a node acknowledges the request, and crashes before any snapshot exists.
The default campaign finds the mutant, in runs that also lose entries.

## Cause

The adapter [reports the success](planted-bugs-survive.md) as `log_durable`, which an intact log satisfies.

## Fix

The claim `snapshot_acknowledged`, and the rule `acknowledged-snapshot-lost`: each later recovery on that disk has a snapshot through
the acknowledged index. The adapter no longer reports the success as `log_durable`. See [declared promises](../declared-promises.md).
