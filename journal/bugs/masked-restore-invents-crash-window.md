# A masked run with a restore reports a crash window that does not exist

- State: fixed
- Found by: an independent model tester
- Test: `RestoredClusterIT.masksApplyToThePowerLossAfterARestore`

## Symptom

With a muted missing sync of snapshots, a campaign still failed, with a `crash-window` in a correct method.

## Cause

The power loss after a tool ignored the run's masks, while the attribution assumed that they had applied.

## Fix

Each fault of a tool is an `InjectedFault` with the effects that the masks keep. `RunListener.onToolFault` receives it.
