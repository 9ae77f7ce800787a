# A worker with `-verbose:gc` hung

- State: fixed
- Found by: an independent model tester
- Test: `FleetTest.executorIgnoresStopSignalsAndMayPrintToStandardOutput`

## Symptom

The worker printed nothing, and did not contact a coordinator.

## Cause

The executor's standard output carried its messages, so the JVM's log was read as the length of one.

## Fix

The messages use file descriptor 3, and standard output goes to the worker's log. That also covers a target's native code.
