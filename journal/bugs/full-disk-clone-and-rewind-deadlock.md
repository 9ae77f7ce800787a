# A clone without space and a rewind wait for each other

- State: fixed
- Found by: an independent model tester of the fixes
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

One member needed a rewind, and another had a damaged directory on a disk that was over half full. The store committed nothing in 150 s.

## Cause

The rewind [waits for the clone](unfinished-clone-permits-rewind.md). The clone needs the space of `postgres.damaged`, which is
[deleted](failed-rewind-fills-disk.md) only once the other two can commit.

## Fix

The scripts of the PostgreSQL store are deleted. The replicated ledger has no clone and no rewind, and trusts no restarted disk until it has caught up.

## Earlier attempts

None. The second copy of a commit is either in the former primary's log or in `postgres.damaged`, whose server cannot report what it holds.
The rewind destroys the first, and the deletion destroys the second. Either can leave a commit on the primary's disk alone, so both waits stay.

An operator ends the wait by moving `postgres.damaged` to another disk, or by adding space.
