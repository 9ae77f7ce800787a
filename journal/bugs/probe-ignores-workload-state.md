# A probe passed a workload state that was wrong or behind its flush

- State: fixed
- Found by: a model's review of the code
- Test: `DurableWorkloadIT.probeJudgesWorkloadState`

## Symptom

A crash that only a probe tried passed whenever the workload's state opened. A sweep decides most second crashes that way.

## Cause

Only `ReplayCheck` judged a state, and only for the nodes of a run. A sweep also took two crash points with equal disks for one,
although a flush between them had raised what the state must recover.

## Fix

Each crash point carries a `WorkloadObligation`, which judges the observations of nodes and probes alike. It is part of a sweep's `CrashKey`.
