# A copy whose log was read first kept the store from starting

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

One standby was restored from a file copy, and all members restarted. No primary was ever elected.

## Cause

The copy read `pg_wal` before the control file, so its log ended before the minimum recovery point. PostgreSQL never accepted
a connection, and the election waited for that member.

## Fix

`check-data-directory` reads a suspect copy's log with `pg_waldump`, from the checkpoint to that point, and calls the directory damaged
if it cannot. The checksum covers `pg_wal` too, but that alone would not do: a suspect directory is replaced only once the others commit.
