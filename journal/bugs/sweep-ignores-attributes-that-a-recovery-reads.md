# A sweep skips a second crash whose disk differs only in a modification time

- State: fixed
- Found by: a review of the shared recoveries
- Test: `SweepCompletenessTest.secondCrashReachesADiskThatDiffersOnlyInAModificationTime`

## Symptom

A restart changes a file's modification time for one storage call, and a start refuses that time. The sweep proposed no second crash at that call, with each of four seeds.

## Cause

`CrashKey` and `SharedRecoveries` identify a disk by hashes that omit modification times and inode numbers, although a recovery can read both.

## Fix

Each recovery keeps what it read. It stands for another disk of the same hash only if the attributes that it read are equal; otherwise that disk gets a key and a recovery of its own.
Hashing every attribute was rejected, because it would separate disks for libraries that read none.
