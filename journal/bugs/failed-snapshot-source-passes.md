# A library that publishes a snapshot after its source failed passes

- State: fixed
- Found by: [a study of public reports](../declared-promises.md)
- Test: `DeclaredPromisesIT.reportsOnlyTheMutant`, `failsTheStateMachineAtEachCall`

## Symptom

`check-examples/failed-snapshot-source-published` passed 300 CPU seconds of the default campaign.

## Cause

The state machine could fail only where it recorded an event: at an apply, a capture and the end of a restore.

## Fix

It can fail at each `StateMachineCall`, which adds a query, each read of a snapshot, and the start and each write of a restore.
