# A repeated deletion hides the failed recovery of a half-deleted replica

- State: fixed
- Found by: [a mutant of the host](../several-groups.md#wrong-guesses)
- Test: `SeveralGroupsIT.requestToARestartedHostFollowsItsRecovery`

## Symptom

A host that deletes a replica in place had inconclusive runs, and no finding.

## Cause

The operator repeated the deletion as soon as the host had started, which stopped the replica before it failed. A probe has no operator.

## Fix

Requests wait for the end of the host's recovery.
