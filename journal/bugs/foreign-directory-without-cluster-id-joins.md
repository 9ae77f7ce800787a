# The upgrade to 0.4.0 accepts another cluster's node directory

- State: fixed
- Found by: a code review
- Test: `RestoreIT.refusesDirectoryWithoutClusterIdUntilItIsAdopted`, `BackupTest.directoriesOfTwoClustersWithoutIdsAreRefused`

## Symptom

As in [node-directory-of-another-cluster-joins](node-directory-of-another-cluster-joins.md), if the directory is in place at the node's first start
on 0.4.0 on that machine, and `--restored` is not given.

## Cause

Nothing in such a directory names its cluster, and the directories of earlier releases must open.

## Fix

The library stores the cluster id, and the server refuses a directory that names none. The upgrade from a release before 0.4.0 has
an explicit step, `cluster adopt`. Nothing in such a directory names its cluster, so a single wrong one cannot be detected.
Of several, `adopt` and `export` refuse two whose logs have different entries of one term at one index, which one cluster cannot produce.

`formatStorage` refuses the zero id as an argument. Its overload without an id stays, since programs for 0.4.0 and 0.5.0 call it.
