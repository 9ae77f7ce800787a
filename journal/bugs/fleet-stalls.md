# Two ways in which a fleet waits

- State: not a bug
- Found by: an independent model tester who audited the promises
- Test: `FleetTest.startsNoTaskWithoutLedger`

## Symptom

No task is stored during an outage of the store, or after a second store member fails.

## Cause

Each wait protects a result. A task must be in the ledger before it starts. A restarted member cannot be told from one with an old disk.

## Fix

None. The manual states both. A third wait, [for a paused second coordinator on SQLite](second-sqlite-coordinator-stops-fleet.md), is fixed.
