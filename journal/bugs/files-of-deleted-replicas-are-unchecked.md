# A host that keeps the files of deleted replicas passes

- State: fixed
- Found by: an independent model tester
- Test: `SeveralGroupsTest.defectOfTheHostBreaksARuleInItsGroup`

## Symptom

A host that never finished an interrupted deletion passed 2,732 runs. With several groups, no file limit was checked either.

## Cause

The checker could not tell which replica a file belongs to.

## Fix

`Target.getReplicaFiles` tells it. Limits apply to each replica, and an idle host must delete the files of replicas that it does not have.
For a target without that declaration, the report lists both checks as off.
The first version reported the foreign file that the checker itself adds. The correct designs showed that in their first runs (`SeveralGroupsIT.foreignFilesAreNoLeakOfTheHost`).
