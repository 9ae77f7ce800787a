# A replica is deleted while an initial voter has yet to start

- State: fixed
- Found by: an independent model tester
- Test: `SeveralGroupsIT.replicaIsNotDeletedWhileAnInitialVoterHasYetToStart`

## Symptom

C was down when a group of A, B and C was created, and `move_replica` deleted B's replica. C later started with those three voters.
It could form a quorum with B's empty successor, which is not the library's fault. Ratis refuses that vote, so I saw no false alarm.

## Cause

`findDeletionRefusal` took a peer that had reported no configuration for one that counts no voter.

## Fix

Such a peer counts the initial voters, unless its own replica is a successor.
