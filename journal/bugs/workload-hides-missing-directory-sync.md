# With a workload, the harness hides a missing sync of the data directory

- State: fixed
- Found by: an independent model tester
- Test: `WorkloadFilesIT.harnessDoesNotSyncTheDataDirectory`

## Symptom

A host that never synced the name of its directory of groups passed with a workload, and got `group-lost` without one.

## Cause

The harness synced the data directory at each open of a state, to make the workload's directory durable. That saved the library's pending names too.

## Fix

`SimulatedDisk.persistName` makes that one name durable. It is no storage call, and commits no transaction of the journal.

## Cost

The traces of runs with a workload changed.
