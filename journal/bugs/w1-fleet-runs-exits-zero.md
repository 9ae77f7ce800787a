# `fleet runs` exited with 0 after violations

- State: fixed
- Found by: an independent model tester
- Test: `FleetTaskRunnerIT.aRepeatedTaskHasTheVerdictOfItsRuns`

## Symptom

It printed 4 violations and 2 errors, and exited with 0.

## Cause

The command returned a constant.

## Fix

It exits with the status of the worst verdict among the runs.
