# A store of one member needs an operator if it crashes right after `chown -R`

- State: fixed
- Found by: an independent model tester of the fixes
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

`run-postgres` says that the directory may be a file copy, and does not start. Nothing is lost: the message names the file to delete.

## Cause

`chown -R` and a restore with `cp -a` both give each file a new change time and an old modification time.
The restore can be [a torn copy](restore-with-cp-starts-torn-copy.md), and an only member has no peer to compare it with.

## Fix

The scripts of the PostgreSQL store are deleted. The replicated ledger has no clone and no rewind, and trusts no restarted disk until it has caught up. A fleet on one machine uses SQLite.

## Earlier attempts

None. One attempt accepted such a directory, and then served 0 of 100 rows after a restore. The refusal is the lesser fault.
A marker file does not help, since the restore replaces it too.
