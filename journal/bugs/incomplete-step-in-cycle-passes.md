# A step that failed in every repetition passed

- State: fixed
- Found by: an independent tester
- Test: `ClusterRunTest.stepThatCompletesInNoRepetitionPreventsAPass`

## Symptom

A cycle that waited for an install passed, although no repetition had one.

## Cause

The result of a repeated step was discarded.

## Fix

`repeat_cycle` is incomplete if one of its required steps completed in no repetition. Single failures are allowed, since a cycle
has faults.
