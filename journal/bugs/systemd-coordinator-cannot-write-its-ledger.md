# The unit `crashpoint-coordinator` cannot write its SQLite ledger

- State: fixed
- Found by: an independent model tester
- Test: `ManualProceduresIT.letsCoordinatorUnitWriteItsLedger`

## Symptom

The coordinator failed with `SQLITE_CANTOPEN`.

## Cause

`ProtectSystem=strict` makes its `--data` read-only.

## Fix

The unit lists that directory in `ReadWritePaths`.
