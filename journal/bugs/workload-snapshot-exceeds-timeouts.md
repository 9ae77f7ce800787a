# A large snapshot of a correct workload was reported as a stall

- State: fixed
- Found by: a model's review of the code
- Test: `DurableWorkloadIT.passesSnapshotFarAboveItsPaddedSize`

## Symptom

A follower that was still installing a workload's snapshot violated `no-progress`.

## Cause

The timeouts and work budgets followed `snapshot.bytes` and the key-value settings, none of which bounds a workload's state.

## Fix

They also follow the largest snapshot that the workload has written in the run.
