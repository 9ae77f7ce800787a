# An export of a restored cluster that has never recovered is a `wrong-restore`

- State: fixed
- Found by: `check --runs 500000 --seed 60211` at commit e550ded5, in one run
- Test: `BackupRestoreIT.exportOfAClusterThatHasNeverRecoveredHoldsItsBackup`

## Symptom

The only voter of a restored cluster crashed in each recovery, and its directory was exported. The next restore of that export was a violation.

## Cause

The model learns a restored cluster's data from the first recovery. Before that, it permitted no state in a backup.

## Fix

Such a backup has the bounds of the one from which the cluster was restored.
