# A file copy of a store member that overlapped its shutdown lost commits

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

A backup copied the tables while PostgreSQL ran, and the control file after a clean stop. The restored store was ready, with 0 of 100 rows.

## Cause

`check-data-directory` trusted each copy whose control file said `shut down`. That says nothing about files that were copied earlier.

## Fix

`run-postgres` and `run-patroni` save a checksum of the tables after a stop, and a copy is trusted only if it matches.
A stop therefore reads the database once. File times would be cheaper, but `cp -r` does not keep them. Page checksums accept an old page.
`run-postgres` stays the parent of PostgreSQL: systemd would kill a watcher process as soon as the main process ended.
