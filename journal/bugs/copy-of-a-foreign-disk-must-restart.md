# A node is blamed for refusing a copy of an earlier cluster's disk

- State: fixed
- Found by: a campaign of a million runs, in one of them
- Test: `BackupRestoreIT.copyOfAnEarlierClustersDiskMayBeRefusedAgain`

## Symptom

The correct library was reported as `cannot-restart`: "belongs to cluster X, not to cluster Y". It was a false alarm.

## Cause

After a restore, a node returned on its disk of the earlier cluster. It refused that disk, and got an empty one. But a `copy_disk` had fallen in between,
and a later rollback brought the foreign directory back as an ordinary old disk, which a node must accept. `lose_disk` with `older_copy` could do the same.

## Fix

Each copy records whether it is foreign, and returns as such. A foreign disk loses no file, since that could be the file that names its cluster.
