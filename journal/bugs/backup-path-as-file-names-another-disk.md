# `toFile` on a backup's path names another disk, and a correct restore is blamed

- State: fixed
- Found by: an independent model tester
- Test: `RestoredClusterIT.fileOfABackupPathIsAnErrorAndNoViolation`

## Symptom

A restore that read its backup through `FileInputStream` got `backup-tool-failed` for a `NoSuchFileException`.

## Cause

The backup is on a disk of its own. A `File` keeps only the path's text, which then resolves on the tool's disk.

## Fix

A run that does not pass after a storage call through such a `File` is an error that names the conversion. The backup cannot be mounted inside the tool's disk, whose root is the new voter's data directory.

## Failed attempts

Counting the conversion itself hid every violation of a library that only reads the name of the `File`.
