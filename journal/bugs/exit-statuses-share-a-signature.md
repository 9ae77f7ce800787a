# Exits with different statuses shared a signature

- State: fixed
- Found by: a campaign on ZooKeeper
- Test: `FailureClassifierTest.exitStatusesOfOneMethodHaveDifferentSites`

## Symptom

ZooKeeper's exits with status 12 and 13 have different causes, but were one finding. A mute of one hid the other.

## Cause

ZooKeeper exits through one method. A signature quotes only messages that the library wrote, and the sandbox writes that of an exit.

## Fix

The signature of an exit includes its status.
