# The primary's whole log counts towards the size of a clone

- State: fixed
- Found by: an independent model tester of the fixes
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

With 507 MB free for a clone of 220 MB, a member deleted `postgres.damaged`. No commit was lost, because the other two members held them all.

## Cause

`lacks_space_for_clone` adds all of the primary's `pg_wal`, here 352 MB. A clone copies only the log that is written while it runs.

## Fix

The scripts of the PostgreSQL store are deleted. The replicated ledger has no clone and no rewind, and trusts no restarted disk until it has caught up.

## Earlier attempts

None was tried. The size of that log is unknown in advance, and too low an estimate brings back a [clone that never fits](failed-rewind-fills-disk.md), which is worse.
