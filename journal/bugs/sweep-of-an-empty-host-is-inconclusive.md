# A sweep of a host that restarts without replicas is inconclusive

- State: fixed
- Found by: an independent model tester
- Test: `SeveralGroupsIT.sweepOfAHostWithoutReplicasIsComplete`

## Symptom

A sweep over the creation and deletion of a spare's only replica passed all 2,830 runs. It was inconclusive, since 70 crash points had "neither a recovery nor a violation".

## Cause

Only a replica's recovery reached the listener. The host had started correctly, with no replica.

## Fix

A restart without a judged replica is reported as a recovery without a state.
