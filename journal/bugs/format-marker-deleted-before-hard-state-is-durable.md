# After a kill and a power loss, a restore refuses its own files

- State: fixed
- Found by: `check --runs 1000000 --seed 90411`, in one run
- Test: `BackupRestoreIT.restoreSucceedsAfterKillAndPowerLoss`

## Symptom

A third attempt of a restore fails with "holds a node's files", until the operator empties the directory. No data is lost.

## Cause

The kill came after the rename of the hard state, and before its directory sync. The second attempt saw that state, and deleted the
marker that lets a repetition delete the history. The power loss kept the deletion, and undid the rename.

## Fix

The directory is synced before the marker is deleted, by a restore and by a node's start.
