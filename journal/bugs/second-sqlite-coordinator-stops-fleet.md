# A paused second coordinator on SQLite stops the fleet

- State: fixed
- Found by: the project's own list of limits
- Test: `CoordinatorFaultIT.refusesSecondCoordinatorOnSqlite`

## Symptom

No coordinator could commit while another was paused inside a transaction.

## Cause

SQLite's lock cannot be taken from a live process.

## Fix

A coordinator locks `ledger.db.lock` for its lifetime, and a second one is refused. So is `fleet up --coordinators N` on SQLite, which now needs `--store replicated`.
