# An interrupted backup may destroy the saved one, if the restore merely returns

- State: fixed
- Found by: an independent model tester
- Test: `RestoredClusterIT.reportsDeletedBackupAlthoughTheRestoreReturns`, `reportsEmptiedBackupAlthoughTheRestoreReturns`

## Symptom

A tool deleted the previous backup and was killed. The library's restore took the missing file for an empty cluster, and the run passed.

## Cause

A changed file counted as a complete new backup if `restoreNode` returned.

## Fix

The file must exist, and a voter that is restored from it is recovered alone. Its state must be one that the saved or the new backup may hold.
