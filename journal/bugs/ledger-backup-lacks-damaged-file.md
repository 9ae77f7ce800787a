# A backup of the ledger can lack a file, and its restore is never ready

- State: fixed
- Found by: an independent model tester
- Test: `ReplicatedDatabaseTest.backupHoldsFileThatIsFoundDamagedMeanwhile`, `damagedFileIsKeptUntilAnIntactCopyReplacesIt`, `LostFilesTest`

## Symptom

The leader finds a damaged file while it writes the snapshot for a backup. The backup succeeds without that file.
Its restore succeeds too, but no replica becomes ready.

## Cause

The backup held the files that existed after the snapshot, and a damaged one is deleted until its next fetch.
Only a restore from directories [compared the files with the rows](restore-without-file-is-never-ready.md).

## Fix

A backup holds the files that the rows name when its snapshot is captured, from a peer if necessary, or it fails. A damaged file stays until an intact copy replaces it.
Both kinds of restore now share the comparison.
