# A rewind still made a suspect store copy trusted

- State: fixed
- Found by: an independent model tester of the fixes
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

A former primary started from a torn copy, was rewound and was later elected. It had 1 of 21 acknowledged rows.

## Cause

The [first fix](rewind-trusts-suspect-copy.md) saves the marker beside the directory until the server starts. But Patroni runs
`postgres -D DIR -C restore_command` before `pg_rewind`. `postgres-wrapper` took that for a start, and moved the marker back too early.
The test hid this: its marker belonged to root, so the early move failed.

## Fix

`postgres-wrapper` runs no check for a `-C` call. The test's marker belongs to the server's user.
