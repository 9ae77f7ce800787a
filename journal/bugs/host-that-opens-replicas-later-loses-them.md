# A host that opens its replicas in the background gets `group-lost`

- State: fixed
- Found by: an independent model tester
- Test: `SeveralGroupsTest.correctHostPasses`

## Symptom

A correct host that opened one replica every 20 ms was reported as `group-lost` at its first restart.

## Cause

The replicas were counted when `startHost` returned. Its Javadoc said so, but a host without threads cannot wait there.

## Fix

They are counted when `GroupHost.openReplicas` completes, which by default is at once.
A timeout in its place would delay every true `group-lost`, and a paused process could exceed it.
The first version still counted them after a stop had ended the opening, which that host showed in 69 runs (`SeveralGroupsTest.hostMayStopBeforeItHasOpenedItsReplicas`).
