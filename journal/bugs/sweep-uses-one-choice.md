# A sweep used one value of a list

- State: fixed
- Found by: an independent tester
- Test: `GivenSettingsTest.refusesKeysThatNoRunCanSatisfy`

## Symptom

A sweep with `disk: {model: [portable, process]}` made no power loss, and passed a library that needs one to fail.

## Cause

All runs of a sweep's profile share one scenario, which draws each setting once.

## Fix

A list beside `sweep` is a usage error. One profile for each value does what was meant.
