# A start of a half-restored directory blocked the repetition of the restore

- State: fixed
- Found by: an independent tester of the Raft library, by reading
- Test: `BackupTest.startDoesNotPreventRepetitionOfInterruptedRestore`

## Symptom

The start failed with "the hard state is missing". `restoreBackup` then refused the directory, because it "holds a node's files".

## Cause

Recovery deleted `format.tmp` like any temporary file, before it found the hard state missing.

## Fix

That marker is deleted only once a hard state exists.
