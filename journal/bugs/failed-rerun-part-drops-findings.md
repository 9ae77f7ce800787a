# A failed part of a gate's rerun drops the findings of the other parts

- State: fixed
- Found by: a review of the gate's reruns
- Test: `RerunStateTest.keepsResultOfOnePartIfAnotherHasNone`

## Symptom

A gate divides the rerun of an earlier finding into eight tasks. If one showed a violation and another failed or was overdue, the report had only the error or the inconclusive check.
The violation was neither shrunk nor listed.

## Cause

The outputs of the parts were merged into one, and an output without a result replaced all the others.

## Fix

`RerunState` also keeps the merged result of the parts that have one. Its findings are triaged, and an earlier finding that one of them shows is ongoing.
The failed part still fails its check, and prevents the status fixed.
