# A power loss during a rewind stopped the store

- State: fixed
- Found by: an independent model tester of the fixes
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

All members were killed while `pg_rewind` copied files. After their restart, two waited for the third without end.

## Cause

`pg_rewind` truncates files before it fetches them, and writes `backup_label` last. Nothing marked the directory as damaged,
and its server never accepted a connection.

## Fix

Just before `pg_rewind`, `postgres.rewinding` records the directory's identity and a hash of its files' sizes and times. Success removes it.
If it remains, and the same directory has changed, the member moves that to `postgres.damaged` and counts as empty.

The election is unchanged. `check-rewind` has seen the member's commits on both others, and it has acknowledged none since.
A bare marker was rejected: it would also discard a directory that `pg_rewind` never changed, or one that an operator put there later.
