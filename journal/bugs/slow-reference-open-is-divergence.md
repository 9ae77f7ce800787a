# A slow `openState` is reported as a wrong state

- State: fixed
- Found by: an independent model tester
- Test: `WorkloadIT.passesWorkloadWhoseOpenOutlastsLivenessBound`

## Symptom

An `openState` of 61 virtual seconds gets `wrong-workload-state`, also with 0.3.0. It is at most a stall.

## Cause

`ReplayCheck.runInReplay` ignores that `runUntil` timed out, and blames the node for the missing digest.

## Fix

`ReplayCheck` counts the reference instance's unfinished operations. If a node's state needs the digest of one, the instance runs on for the
run's elapsed time plus the liveness bound. That exceeds every operation that a node has finished. A digest that is still missing is a stall.

The first case is now inconclusive, because its step `elect: A` times out while the nodes open. With a `wait` before that step, it passes.
