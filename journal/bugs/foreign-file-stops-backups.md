# A foreign name among a replica's files stopped backups, restores and fetches

- State: fixed
- Found by: an independent model tester
- Test: `ReplicatedDatabaseTest.ignoresForeignNamesInFileDirectory`

## Symptom

With `lost+found` or the temporary file of an interrupted copy in `files/`, a backup failed with "artifact hash 'lost+found' is not 64 lowercase hexadecimal digits".
A restore from that directory, and the deletion that precedes each fetch of missing files, read the same listing.

## Cause

Every name except `partial` counted as a hash.

## Fix

Only names that are hashes are listed. Others are neither copied nor deleted.
