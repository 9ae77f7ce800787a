# A host's stalled deletion is reported in a group that has no pending request

- State: open
- Found by: an independent model tester, in a campaign on Ratis with four groups
- Test: none yet

## Symptom

B's deletion of group-2 never ends, and the report says `in group-1: B stalled: the host did not create or delete a replica`.
No step created, deleted or moved group-1. The violation is real, and only the group is wrong. Both such findings of the campaign had that fault.

## Cause

`LivenessCheck.requireHostRequests` waits for the requests of all groups, and reports the stall in the group that is settling.

## Fix

Not attempted. The stall belongs to the group for which `ConsensusGroup.hasPendingRequest` holds.
