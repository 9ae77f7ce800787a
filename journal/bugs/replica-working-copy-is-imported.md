# A replica's `state/ledger.db` is imported as a ledger that never serves

- State: fixed
- Found by: an independent model tester
- Test: `LedgerBackupsTest.refusesWorkingCopyOfReplicaAsLedger`

## Symptom

The manual lets `--from` take "the SQLite file `ledger.db`", and each replica has a file of that name. `fleet init` imported it without an error,
and the new cluster never became ready. `coordinator --database` opened it too.

## Cause

That file is the state machine. It is never synced, and holds the names of large values instead of their content.

## Fix

Both commands recognize it by its table `command_part`, and ask for the whole directory.
