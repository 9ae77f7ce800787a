# A backup of another cluster from before 0.4.0 was accepted

- State: fixed
- Found by: a code review
- Test: `RestoreIT.refusesDirectoryWithoutClusterIdUntilItIsAdopted`

## Symptom

As in [node-directory-of-another-cluster-joins](node-directory-of-another-cluster-joins.md), for a restored directory without `cluster-id`.

## Cause

Such a directory adopted the id of any cluster.

## Fix

The server renames it and starts empty, if `--restored` or a marker beside the directory shows that it is a backup.
The node then copies everything from the leader. `--restored --trust-disk` still opens it, for the restore of a whole cluster.

Refusing the start was rejected: the backup is usually the node's own, and a group must recover from that without an operator.
