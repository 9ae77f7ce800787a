# `check` failed if `builds/` was on another file system

- State: fixed
- Found by: an independent model tester
- Test: `OutputDirectoryTest.movesJarsFromAnotherFileSystem`

## Symptom

With `OUTPUT/builds` linked to another volume, the campaign after one with findings exited with 3: `Invalid cross-device link`.

## Cause

Files were moved to `previous/` and `replaced-*` only by an atomic rename.

## Fix

Between file systems, `DurableFiles.moveFile` writes a durable copy and then deletes the source.
