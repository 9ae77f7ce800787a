# One failed statement stopped a SQLite ledger for good

- State: fixed
- Found by: a new test of the coordinator
- Test: `LedgerFileTest.rollsBackAfterFailedQuery`

## Symptom

Every later transaction failed with `cannot start a transaction within a transaction`.

## Cause

The failed statement stayed in the list of deferred ones, which runs before each statement. It failed again, so `ROLLBACK` was never sent.

## Fix

The rollback has a statement list of its own. The first guess was the hidden `begin` and `commit` of the driver, whose source showed no fault.
