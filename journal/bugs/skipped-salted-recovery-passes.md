# A run passes although its salted recovery did not run

- State: fixed
- Found by: an independent model tester
- Test: `SaltedRecoveryIT.recoveryThatCannotBeCheckedIsNoPass`

## Symptom

If the build could not be loaded twice, or the recovery escaped the simulation, the run passed with a line in the node's log.

## Cause

The check caught both exceptions and had no way to change the verdict.

## Fix

The run is inconclusive, and its message names the cause and the setting.
