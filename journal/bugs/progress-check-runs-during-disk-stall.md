# Checks isolated nodes while a disk stall lasted

- State: fixed
- Found by: an independent tester
- Test: `ClusterRunTest.checkThatIsolatesNodesWaitsForTheEndOfAStall`

## Symptom

The bundled library got `no-progress` "without faults" during a scripted stall of five minutes.

## Cause

The end of faults does not end a stall. Two checks isolate some nodes and need all others, and their bounds did not allow for it.

## Fix

Both first wait for the end of every stall.
