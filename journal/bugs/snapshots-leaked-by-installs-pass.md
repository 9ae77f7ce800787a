# Snapshot files that only installs leak pass

- State: fixed
- Found by: [a blind score](../fifth-blind-score.md)
- Test: `DeclaredPromisesIT.reportsOnlyTheMutant`

## Symptom

The mutant `install-never-deletes-older-snapshots` passes, even with 128 installs in a row.

## Cause

A fault cycle makes each member take a snapshot before it counts files, and the mutant then deletes the older ones. With
`compact: false`, files are not judged.

## Fix

A target declares `getFileLimits`, and `settle` compares each member's files with them. It requests no snapshot and writes nothing
while it waits. See [declared promises](../declared-promises.md).
