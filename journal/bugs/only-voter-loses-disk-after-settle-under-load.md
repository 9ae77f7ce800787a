# The checker rolled back the only voter

- State: fixed
- Found by: an independent tester
- Test: `DiskLossIT.onlyVoterKeepsItsDiskWhicheverStepRemovedTheOthers`

## Symptom

The bundled library lost entries after `settle_under_load: B` and `lose_disk: B`.

## Cause

Whether the group ever had one voter was read from its `change_voters` steps alone.

## Fix

The configurations that nodes report count too.
