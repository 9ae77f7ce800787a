# A workload that calls `setSerialFilter` no longer loaded

- State: fixed
- Found by: an independent model tester
- Test: `WorkloadIT.passesWorkloadThatSetsSerialFilter`

## Symptom

The target failed to load with `ExceptionInInitializerError`. It passed with 0.3.0.

## Cause

The JDK accepts one filter, and [the reference instance's loader](identity-hash-is-equal-on-all-nodes.md) ran the initializer again.

## Fix

Setting the same pattern again does nothing, so a program that does that twice in one process is not reported.
A filter of the workload's own class still fails, because it may compare the classes of one loader. The changelog has the upgrade step.
