# `check-store-ready` succeeded with an etcd member down

- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

The loss of another member then stopped the store.

## Cause

The script asked only PostgreSQL and Patroni.

## Fix

It also asks each etcd member for its health.
