# A copy of a partly rewound member blocked the election

- State: fixed
- Found by: an independent model tester of the fixes
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

All members lost power during a rewind, and that member was moved to another disk with `cp -a`.
Its server never accepted a connection, and the store committed nothing in 120 s.

## Cause

`check-data-directory` ignored `postgres.rewinding` beside a directory of another identity, which a copy has.

## Fix

Beside that marker, it also rejects a directory in which `crashpoint.identity`, a `pg_filenode.map` or a file of `pg_xact` is empty.
Dropping the comparison of identities would be wrong: it would discard an intact backup that was restored beside the marker.
