# `reWriteBatchedInserts=true` hid the update counts that leases need

- State: fixed
- Found by: a code review
- Test: `PostgresLedgerCheck.countsChangedRowsIfUrlEnablesBatchRewriting`

## Symptom

With that parameter in the database URL, a batch of inserts returned no counts. A cycle leases tasks only to the workers whose count is 1.

## Cause

The driver joins the rows into one statement, and returns `SUCCESS_NO_INFO` for each.

## Fix

The ledger turns the parameter off for its own connections.
