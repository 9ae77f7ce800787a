# A campaign passed without running a script

- State: fixed
- Found by: an independent tester
- Test: `RequiredRunsTest.scriptWithASmallWeightIsRun`, `RequiredRunsTest.scenarioThatExceedsTheRunCountPreventsAPass`

## Symptom

A short campaign passed a library that fails one of its scripts.

## Cause

Only profiles with `scenario_seed` were sure of a run, and nothing counted a profile without one.

## Fix

Each script gets a run first. A script or fixed scenario without a run is a shortfall.
