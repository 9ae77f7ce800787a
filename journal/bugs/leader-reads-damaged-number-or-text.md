# The ledger's leader can read a damaged number or text before a page check stops it

- State: open
- Found by: a review of the ledger's checksums
- Test: `DamagedStateTest.readReturnsDamagedTextAndNumberBecauseOfOpenBug`

## Symptom

A bit of a number or text column flips in the leader's `state/ledger.db`, in a page that SQLite has not cached. A transaction reads the wrong value without an error, and can act on it.

## Cause

Only blobs have a checksum that each read verifies. `DatabaseFile` verifies a page before a checkpoint overwrites it, in a snapshot, and in the background at 4 MiB every 2 s, but not when SQLite reads it: the driver has no hook into SQLite's I/O.

## Fix

None yet. The next check of the page stops the replica, and the damaged page enters no snapshot. That does not undo a transaction that used the value.
