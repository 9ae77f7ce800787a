# The search crashed nodes with `faults.crashes: 0`

- State: fixed
- Found by: an independent tester
- Test: `RequiredRunsTest.zeroCrashesTurnGuidedCrashesOff`, `GivenSettingsTest.noStepHasAFaultWhoseCountIsZero`

## Symptom

25 of 100 runs of a script without a crash had one.

## Cause

Guided runs and several templates did not read the key.

## Fix

The generator drops every fault step of a kind that is set to 0, in one method, and no guided run is queued for such a fault.
Probes have their own key.
