# A coordinator stayed unavailable after the only store member's disk was replaced

- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `HealthTest.recoversAfterLedgerIsReplacedByEmptyDatabase`

## Symptom

It answered 503, `relation "campaign" does not exist`, and did not exit.

## Cause

The tables were created and migrated only at the coordinator's start.

## Fix

A coordinator whose cycles have failed for 10 seconds repeats the migration. That also covers a backup with an older schema.
