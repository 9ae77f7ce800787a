# A correct state with two stores was reported as diverged

- State: fixed
- Found by: a workload that a model wrote from a public bug report
- Test: `DurableWorkloadIT.passesStoresAtDifferentIndexes`

## Symptom

After a crash between the flushes of two stores, a correct workload broke `wrong-workload-state`, within five runs.

## Cause

A state had one index and one digest. A store that was ahead of the other matched the replay at no single index.

## Fix

`WorkloadState.computeStoreDigests` gives each store an index and a digest, which `ReplayHistory` compares separately.
