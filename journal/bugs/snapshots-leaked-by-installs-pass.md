# Snapshot files that only installs leak pass

- State: open
- Found by: [a blind score](../fifth-blind-score.md)
- Test: `MissedBugsIT.reportsTriggeredMutant`

## Symptom

The mutant `install-never-deletes-older-snapshots` passes, even with 128 installs in a row.

## Cause

A fault cycle makes each member take a snapshot before it counts files, and the mutant then deletes the older ones. With
`compact: false`, files are not judged.

## Fix

None; the test is expected to fail. `LogRetention` bounds only the log, and a correct library may delete old snapshots only after
one of its own. Judging files after an install therefore needs a new declaration by the target.

For the bundled library, the mutant fails `ClusterTest.installDeletesOlderSnapshots`, which `mutants/verify` checks.
