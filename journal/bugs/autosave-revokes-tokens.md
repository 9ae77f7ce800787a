# With `autosave=always` in a PostgreSQL URL, each start revoked all tokens

- State: fixed
- Found by: an independent model tester
- Test: `PostgresLedgerCheck.keepsTokensIfUrlEnablesSavepoints`

## Symptom

After a plain restart of the coordinator, every team's token was refused with status 401. No release had this bug.

## Cause

A ledger counts as restored if the `xmin` of its row in `token_store` differs from the transaction id stored there.
The driver set a savepoint before each statement, so `xmin` was the id of a subtransaction.

## Fix

The ledger's connections set `autosave=never`.
