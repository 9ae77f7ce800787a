# A clone that lost power before its sync was elected, and lacked acknowledged rows

- State: fixed
- Found by: an independent model tester of the fixes
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

A member lost power while `pg_basebackup` synced its files. It rejoined with an empty table, won a later election, and served 0 of 90,000 rows.

## Cause

A control file counted as proof of a whole clone. `pg_basebackup` syncs only at its end, so that file can be durable before the tables.

## Fix

`pg_basebackup` writes to `postgres.new`, which is renamed once it has succeeded.
A marker beside the directory was rejected: it would also discard a directory that an operator put there later.
