# A snapshot request that succeeds early passes while the log is intact

- State: open
- Found by: an independent model tester
- Test: `MissedBugsIT.reportsTriggeredMutant`

## Symptom

`kinds/snapshot-request-acknowledged-early` passes a script in which a node acknowledges the request, and crashes before any snapshot exists.
The default campaign finds the mutant, in runs that also lose entries.

## Cause

The adapter [reports the success](planted-bugs-survive.md) as `log_durable`, which an intact log satisfies.

## Fix

None; the test is expected to fail. `snapshot_saved` needs the metadata of a snapshot, which does not exist at the early success.
A fix needs a new claim in the trace format, that some snapshot covers an index.
