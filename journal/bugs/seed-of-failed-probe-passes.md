# The seed of an error lacked its probe's second crash

- State: fixed
- Found by: an independent tester
- Test: `ProbeEnvironmentTest.seedOfAnErrorIncludesTheSecondCrashOfItsProbe`

## Symptom

A recovery exhausted the heap only after a crash in the previous recovery. The seed of that error replayed as a pass.

## Cause

The seed held only a probe's first crash.

## Fix

An isolated recovery gives each of its calls the address that the cluster gives it, and the seed holds the second crash. The end
of a recovery has no call of its own. For a crash there, a run with the first crash alone finds the address after the failure.

That run is not possible if the probe ends its JVM. The task then repeats the error, as docs/search.md says.
