# Nodes were stopped with `faults.clean_stops: 0`

- State: fixed
- Found by: an independent model tester
- Test: `GivenSettingsTest.noStepIsACleanStopIfTheirCountIsZero`

## Symptom

21 of 200 generated runs had a clean stop.

## Cause

Templates that restart a node, such as a clock jump, read only the target's capability.

## Fix

They also read the key, if the profile gives it. Default runs are unchanged. A progress check may still stop a removed node to end its
pending requests, which is no generated fault.
