# A kill during the store's first start left it unusable

- State: fixed
- Found by: an independent model tester of the fixes
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

No member created the database again.

## Cause

The half-made directory looked intact, and Patroni's claim to the bootstrap stayed in etcd.

## Fix

`run-patroni` moves a directory without the ledger's database aside, and deletes the claim.
