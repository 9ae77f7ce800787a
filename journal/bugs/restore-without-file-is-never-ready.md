# A restore from a directory that lacks a file succeeds, and its cluster never becomes ready

- State: fixed
- Found by: an independent model tester
- Test: `LostFilesTest`

## Symptom

Two of three disks are lost, and the remaining follower has a row but not yet its file. The restore from its directory reports success.
No replica of the new cluster becomes ready, so `/health` answers 503, and every backup fails, until that row is deleted.

## Cause

The restore copies the files that exist, and does not compare them with the rows. A replica waits for a named file even if no member has it.

## Fix

The restore first opens the history as a cluster of one. There it deletes each row whose file no source has, and the campaigns of those rows, which it names.
Refusing the restore would lose the whole ledger for one file. The sources stay unchanged, so a restore with a further directory brings them back.
