# A missing sync in a restore was said to need no power loss

- State: fixed
- Found by: an independent model tester
- Test: `StatedCauseIT.aMissingSyncInARestoreNeedsAPowerLoss`

## Symptom

The finding had `crash  none is needed` and the disk model `process`, under which its scenario passes.

## Cause

The evidence had only the faults of nodes.

## Fix

It also has each fault of a tool, except a power loss that loses nothing.
