# A node directory of another cluster replaces acknowledged writes

- State: fixed
- Found by: an independent model tester
- Test: `RestoreIT.backupOfSeveralChunksCreatesAnotherCluster`

## Symptom

A voter was restored from a backup of another cluster. It kept the foreign entries, or its stamps made the intact voters lost.

## Cause

Nothing tied a directory to its cluster, and indexes and terms of two clusters can match.

## Fix

Each node directory has a `cluster-id`, and the server refuses a mismatch before it writes or sends anything.
The id is a hash of `peer-key`, because nodes of existing clusters must agree on it without an exchange.
So a change of that key needs the files deleted. A directory without an id adopts the current one.
