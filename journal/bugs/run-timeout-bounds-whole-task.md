# `--run-timeout` bounded a whole canary search

- State: fixed
- Found by: an independent model tester
- Test: `FleetTaskRunnerIT.aTaskThatIsNoSearchStartsAStepForEachRun`

## Symptom

A canary that needs 784 short runs could not be run with `--run-timeout 8s`.

## Cause

Only search tasks reported their steps.

## Fix

Every simulated run of any task starts a step, through `RunStarts`. That covers shrinking, reruns and repetitions too. Neither a
transfer nor a pause of the worker counts towards the timeout.
