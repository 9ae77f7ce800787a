# Below `log`, two kinds of second vote after a lost disk passed

- State: fixed
- Found by: an independent model tester
- Test: `LostDiskVoteTest.judgesTheLeadersOwnVoteWithoutALog`, `LostDiskVoteTest.keepsALostVoteAfterAnAcknowledgementOfAnOldEntry`

## Symptom

A node leads with its own vote in a term in which its lost disk voted for a peer. Or it votes again after a peer has acknowledged
an old entry in a new term.

## Cause

The node's own vote was never judged, and every first acknowledgement of a term counted as a new entry.

## Fix

The own vote is judged if the other votes are no majority. Only an index above the saved one at the loss releases the vote.
