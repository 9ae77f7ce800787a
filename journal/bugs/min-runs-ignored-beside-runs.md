# Keys without effect were accepted

- State: fixed
- Found by: an independent tester
- Test: `GivenSettingsTest.refusesKeysThatNoRunCanSatisfy`

## Symptom

`min_runs: 1000000` beside `runs: 5` passed. So did `search.enlarged_percent` beside `sweep`, `scripted_steps` without `steps`,
and `loss: flip-bit` without the model `corrupt`.

## Cause

`IneffectiveKeys` had no case for them.

## Fix

They are usage errors. `--runs` still overrides a file with `min_runs`.
