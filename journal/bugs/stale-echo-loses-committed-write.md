# A lost voter's refusal counted as support

- State: fixed
- Found by: an independent model tester
- Test: `LostVoterTest.intactLostVoterBlocksCandidateThatLacksCommittedEntry`, `RollbackSearchTest`

## Symptom

Five voters lost an acknowledged write after one restore. The voter that held the write was running, and later stopped with
`cannot truncate after 4 with commitIndex 5`.

## Cause

A [late echo](readded-voters-stop-group.md) made that intact voter `LOST`. A candidate counted every response of a lost voter
towards the larger quorum, on the assumption that it was the node that had rolled back. But `LOST` only means that a node may lack
data. A needless `--restored` has the same effect.

## Fix

A lost voter responds only if it would otherwise have granted its vote. It refuses by silence, because a candidate of 0.3.0 counts
any response. A candidate counts an abstention only from minor version 2.

A lost voter with the newest log could then block every election, so it campaigns once it has refused a candidate. Its own vote is
in no majority. The protocol search has a step that makes any node lost, and finds the loss when the check is removed.

The cost: a lost node of 0.3.0 cannot complete the quorum of an upgraded candidate, so it must be upgraded first.

The tester's script waits for the election that lost the write. Its four voters now wait for the fifth, and the write survives.
