# Three ways in which a fleet waits

- State: not a bug
- Found by: an independent model tester who audited the promises
- Test: `HealthTest.failsOnlyWhileAnotherCoordinatorHoldsSqliteLock`, `FleetTest.startsNoTaskWithoutLedger`

## Symptom

No task is stored while a second coordinator on SQLite is paused inside a transaction, during an outage of the store, or after a second store member fails.

## Cause

Each wait protects a result. SQLite's lock cannot be taken from a paused process. A task must be in the ledger before it starts.
A restarted member cannot be told from one with an old disk.

## Fix

None. The manual states all three. Refusing a second coordinator on SQLite was considered: it would break fleets that work, and would turn a possible wait into a certain one.

The tester's script expects progress beside the paused SQLite coordinator. The other one answers `/health` with 503, and the
campaign resumes with a clean audit.
