# A recovery is reused although it read another size of a file that it deleted

- State: fixed
- Found by: a tester's reading of the read set
- Test: `ReadSetTest.includesASizeThatIsReadAfterTheDeletionOfItsFile`

## Symptom

A recovery gets a file's attributes, deletes the file, syncs the directory, and then reads the size or the time. Its read set matched a disk with another size, so a probe could reuse that recovery.

## Cause

An attribute is recorded when its getter is called, but the observations of a file were frozen when its inode was dropped.

## Fix

The volume keeps the recorder of a dropped inode.
