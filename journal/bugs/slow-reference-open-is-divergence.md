# A slow `openState` is reported as a wrong state

- State: open
- Found by: an independent model tester
- Test: `known-bugs/slow-reference-open-is-divergence/repro`

## Symptom

An `openState` of 61 virtual seconds gets `wrong-workload-state`, also with 0.3.0. It is at most a stall.

## Cause

`ReplayCheck.runInReplay` ignores that `runUntil` timed out, and blames the node for the missing digest.

## Fix

None was tried yet.
