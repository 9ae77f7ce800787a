# A rollback right after a restore is a violation on the good library

- State: fixed
- Found by: an independent model tester
- Test: `RestoredClusterIT.acceptsCopyOfRestoredDiskBeforeAnyRecovery`

## Symptom

A voter returned on a copy of the disk that the restore had written, and recovered before the others. It got `unsaved-entry-committed`, or `incoherent-recovery` below claim level `LOG`.

## Cause

The start with the origin `rolled_back` cleared the fact that the disk was restored. So the model took the restored log for entries that no leader had created.

## Fix

Until a restored voter has recovered, only the restore can have written a history. A rolled-back node that recovers one counts as a restored voter, and is compared with the backup.
