# A newer PostgreSQL client package made every member discard its data

- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

All three members moved their intact directories to `postgres.damaged`, and waited for a leader.

## Cause

The scripts chose the highest `bin` directory, which had no server, and took any failure of `pg_controldata` for damage.

## Fix

The programs are those of the data's `PG_VERSION`, and their absence is an error. A directory is moved only on direct evidence, and only while the other members answer.
