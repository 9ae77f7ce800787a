# A backup could publish another backup's partial file

- State: fixed
- Found by: an independent tester of the Raft library
- Test: `BackupTest.backupNeverPublishesFileOfOverlappingCall`

## Symptom

A second `cluster backup` with the same output began while the first verified its file. The first reported success, with 1 MiB of 200 MB.

## Cause

Both calls used one temporary name, and the rename is by name.

## Fix

Each call draws a random temporary name. It still deletes leftovers first, so an earlier call that overlaps fails, and publishes nothing.
A lock on the temporary file would not do: the verification closes a second descriptor, which releases a POSIX lock.
