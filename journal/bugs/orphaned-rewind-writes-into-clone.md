# An orphaned `pg_rewind` overwrote the next clone

- State: fixed
- Found by: an independent model tester of the fixes
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

Under `fleet up`, Patroni was killed while its `pg_rewind` was stalled. The member cloned, `pg_rewind` continued, and the clone was elected.
It served 3,800 of 30,000 rows without an acknowledged update.

## Cause

Only systemd killed the children of a Patroni that had died. `pg_rewind` opens each file by its path, so it wrote old pages into the clone.

## Fix

`pg_rewind` and `pg_basebackup` get SIGKILL as their parent death signal.
The child of `pg_basebackup` that streams the log does not inherit it, but opens files only in `postgres.new`.
