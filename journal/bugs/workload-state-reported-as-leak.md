# A workload's state was reported as a leak

- State: fixed
- Found by: an independent tester
- Test: `ClusterRunTest.growthOfAWorkloadIsNoLeak`

## Symptom

A correct workload with one file for each key gave `resource-leak` on the bundled library. So did a list of large commands.

## Cause

A fault cycle measured the whole disk, and assumed commands of `traffic.value_bytes`.

## Fix

The workload's directory is not measured. The byte limit allows for the real size of commands, and of the workload's part of a
snapshot. A leak in the workload itself is not reported.
