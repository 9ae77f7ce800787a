# A snapshot releases SQLite's lock, so a `sqlite3` shell that only reads destroys the ledger

- State: fixed
- Found by: an independent model tester
- Test: `DamagedStateTest.fileStaysLockedAfterSnapshot`

## Symptom

After a coordinator's first snapshot, `sqlite3` could open its `state/ledger.db`. At its exit the shell wrote an outdated checkpoint, and the next backup copied the corrupt file.

## Cause

Each snapshot opened and closed the file. Closing any descriptor releases all of a process's POSIX locks on a file, including SQLite's.

## Fix

`DatabaseFile` keeps one descriptor for as long as the connection lives. A change by another program is also [damage](damaged-ledger-page-spreads.md), which stops the replica.
