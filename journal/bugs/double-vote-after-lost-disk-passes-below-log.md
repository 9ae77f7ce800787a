# Below claim level `log`, a second vote after a replaced disk passed

- State: fixed
- Found by: an independent model tester
- Test: `LostDiskVoteTest.rejectsASecondVoteWithoutALogUnlessALaterEntryMayBeSaved`

## Symptom

B voted for A, lost its disk, and voted for C in that term.

## Cause

Those rules never read the lost votes.

## Fix

A lost vote binds the node until any node acknowledges a further entry. Without a log, that entry may be saved, which would end
the vote.
