# In a full restore, a former only voter that was removed leads alone

- State: open
- Found by: an independent model tester
- Test: `RestoredMajorityTest.newestRunningBackupWinsAgainstReplacedOnlyVoter`, `RestoredMajorityTest.newestRunningBackupWinsAgainstReplacedMajority`

## Symptom

The voters changed from A to B and C. A was trusted on a backup from before that, while B ran on a newer one. A led alone, without the newer writes.
A and B did the same after a change from A, B and C to C, D and E (reported as two-replaced-voters-outvote-newest-backup).

## Cause

Neither node has the other among its voters, so they exchange no message, and A needs no vote.

## Fix

Unless B contacts it, A sees what it sees if the group never changed, and must serve, as in [late-newest-backup-is-discarded](late-newest-backup-is-discarded.md).

A failed attempt made B announce its log to the initial voters too. A then waited, but only while B had no leader.
Once B and C had elected one, the announcements ended, and A led beside it on the older backup: no leader replicates to a removed node.

A would have to store that it was outranked, which changes the stored format, or B would have to announce for ever, to nodes whose addresses the host may have deleted.
Neither reaches a voter that was added and removed later, because a snapshot drops the earlier configurations.
