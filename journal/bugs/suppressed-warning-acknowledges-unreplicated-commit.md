# With `client_min_messages = error`, an unreplicated commit was acknowledged

- State: fixed
- Found by: an independent model tester who compared the code with its dependencies' documents
- Test: `PostgresLedgerCheck.failsCommitWhoseWaitForStandbyIsCancelled`

## Symptom

Commits whose wait for the standby was cancelled were answered as stored, and a failover lost them.

## Cause

A warning is the only sign of a cancelled wait, and that setting suppresses it.

## Fix

Each connection sets `client_min_messages = warning`, which overrides the server, the database and the role.
