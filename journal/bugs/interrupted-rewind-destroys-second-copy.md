# A rewind destroyed the second copy of acknowledged commits

- State: fixed
- Found by: an independent model tester of the fixes
- Test: None; the code is [deleted](../replicated-ledger.md)

## Symptom

The new primary lost its disk while the former one rewound and the third lagged. No log held the last 100 rows.

## Cause

`pg_rewind` truncates files before it fetches them.

## Fix

`check-rewind` delays the rewind until the third member has streamed from the new primary. If that member fails first, the store waits for it.
