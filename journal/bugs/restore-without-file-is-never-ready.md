# A restore from a directory that lacks a file succeeds, and its cluster never becomes ready

- State: open
- Found by: an independent model tester
- Test: `ReplicatedDatabaseTest.restoreFromFollowerWithoutFileIsNotReadyBecauseOfOpenBug`

## Symptom

Two of three disks are lost, and the remaining follower has a row but not yet its file. The restore from its directory reports success.
No replica of the new cluster becomes ready, so `/health` answers 503, and every backup fails, until that row is deleted.

## Cause

The restore copies the files that exist, and does not compare them with the rows. A replica waits for a named file even if no member has it.

## Fix

None yet. Refusing the restore would lose the whole ledger for one file. The restore should name the campaigns whose files are lost, and delete those campaigns.
