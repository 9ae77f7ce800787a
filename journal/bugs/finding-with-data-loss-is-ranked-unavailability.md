# A finding whose runs lose entries could be ranked as unavailability

- State: fixed
- Found by: an independent model tester
- Test: `FindingGroupTest.aGroupHasTheWorstSeverityOfItsRuns`

## Symptom

A missing sync broke several rules, and its severity was that of its shortest run.

## Cause

Every report took the severity from the shrunk example.

## Fix

It is the worst severity of the finding's symptoms. The title still describes the shrunk run, and the finding's own page knows only the runs before its shrinking.
