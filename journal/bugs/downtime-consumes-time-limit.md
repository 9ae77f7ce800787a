# Time without any execution used up the time limit

- State: fixed
- Found by: an independent model tester
- Test: `WorkerFailureTest.countsNoTimeOfOutageOrSilentWorkerOrWaitingTask`

## Symptom

With `--time-limit 40s` and the whole fleet down for 45 s, the campaign passed with 8 runs.

## Cause

The ledger counted all time in which a task was leased, and any outage of up to 2 minutes.

## Fix

Each request reports for how long its worker has executed a task of each campaign without a pause. The ledger counts the part of
that interval that it has not counted yet.

A report of the time since the previous request was rejected on paper. The jitter of heartbeats would lose a little time at every
request, and lengthen a night on one worker.

A campaign's wall time exceeds its limit by the outages, and by the time in which no thread executes it.
