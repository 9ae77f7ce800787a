# `cluster export` calls two directories of one 0.4.0 cluster different clusters

- State: fixed
- Found by: an independent model tester
- Test: `BackupTest.exportAssumesClusterOfDirectoryWithoutId`

## Symptom

One directory of a 0.4.0 cluster had been started on a later release. The export refused it together with another, and an operator who obeyed could export the lagging one.

## Cause

The command compared the right ids, including 0.4.0's `cluster-id` file. The library compared them again by the hard state, where only one directory had an id.

## Fix

The command passes the id as `ExportOptions.assumedClusterId`. If nothing names a directory's cluster, the refusal says so, and names `cluster adopt`.
