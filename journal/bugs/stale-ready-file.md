# A restarted worker looked ready without a coordinator

- State: fixed
- Found by: an independent model tester
- Test: `FleetIT.workerSendsItsResultsAndReleasesItsLeasesOnSigterm`

## Symptom

Its readiness probe passed although no coordinator had answered.

## Cause

The file `ready` of the previous process stayed in its directory.

## Fix

A worker deletes the file when it starts.
