# A clone without space and a rewind wait for each other

- State: open
- Found by: an independent model tester of the fixes
- Test: none yet; the tester's script showed it

## Symptom

One member needed a rewind, and another had a damaged directory on a disk that was over half full. The store committed nothing in 150 s.

## Cause

The rewind [waits for the clone](unfinished-clone-permits-rewind.md). The clone needs the space of `postgres.damaged`, which is
[deleted](failed-rewind-fills-disk.md) only once the other two can commit.

## Fix

None was tried yet. The first wait is kept, because the bug that it fixes lost data.
