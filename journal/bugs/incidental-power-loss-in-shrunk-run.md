# A crash window was reported as needing a power loss

- State: fixed
- Found by: the test suite
- Test: `AttributionIT.windowsOfOneBugAreOneGroupAndNeedNoPowerLoss`

## Symptom

After a change of the schedules, a finding had the disk model `linux`, although kills show it.

## Cause

An earlier power loss of its run only undid a rename. A kill at the same call keeps that rename, so the shrinker could not use
one.

## Fix

`KillTrial` also tries a kill at each of the three calls before such a power loss.
