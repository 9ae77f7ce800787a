# A workload's files get the good library a `resource-leak`

- State: fixed
- Found by: an independent model tester
- Test: `WorkloadFilesIT.fileOfAWorkloadIsNoLeak`

## Symptom

A correct workload with an anonymous temporary file, or with a file named `1.snapshot`, got `resource-leak`.

## Cause

The checks of open deleted files and of file limits applied the library's claims to the whole disk. The check of a recovery on a full disk counted a workload's deleted files too.

## Fix

All three skip the workload's directories.
