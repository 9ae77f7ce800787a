# One `DSYNC` write made the whole file durable

- State: fixed
- Found by: an independent model tester of the simulation
- Test: `SynchronousWriteTest.syncsOnlyItsOwnPages`

## Symptom

A library that wrote only its snapshot's footer with `DSYNC` passed the deciding case. On ext4 it lost the snapshot.

## Cause

A synchronous write synced the inode.

## Fix

It syncs the written pages and the size, as a mapping does. Syncing only the exact bytes would lose data that Linux keeps.
