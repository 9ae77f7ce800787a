# A node that was ever one of two voters could vote twice after a lost disk

- State: fixed
- Found by: an independent model tester
- Test: `LostDiskVoteTest.rejectsASecondVoteAfterAPairHasGrown`

## Symptom

The second vote passed long after the group had grown to three.

## Cause

The exemption for a voter set of two never ended.

## Fix

It holds only if the candidate's log has the node in such a set, or is unknown.
