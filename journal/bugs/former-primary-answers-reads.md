# A coordinator read from a former primary

- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `PostgresLedgerCheck.opensNoSessionOnServerThatCannotCommit`

## Symptom

`check` was told that its running campaign had been pruned.

## Cause

A restarted former primary says that it is the primary. It was avoided only after a write to it had timed out.

## Fix

Each new connection first makes a commit, which needs a standby. The cost is that pages cannot be read while the store cannot commit.
