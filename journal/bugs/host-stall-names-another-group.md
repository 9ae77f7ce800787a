# A host's stalled deletion is reported in a group that has no pending request

- State: fixed
- Found by: an independent model tester, in a campaign on Ratis with four groups
- Test: `SeveralGroupsTest.defectOfTheHostBreaksARuleInItsGroup`, whose row for this defect used to expect the wrong group, and `stallNamesTheOldestPendingRequest`

## Symptom

B's deletion of group-2 never ends, and the report says `in group-1: B stalled: the host did not create or delete a replica`.
No step created, deleted or moved group-1. The violation is real, and only the group is wrong. Both such findings of the campaign had that fault.

## Cause

`LivenessCheck.requireHostRequests` waited for the requests of all groups, and reported the stall in the group that is settling.

## Fix

The violation names the group with the oldest pending request. A first attempt took the lowest number, and in Ratis's run named a creation that waited behind the deletion.
A model that has a running replica still judges the stall.
The pending group's own model has no such replica, and would take the stall for a failed recovery.
