# In a full restore, a former only voter that was removed leads alone

- State: open
- Found by: an independent model tester
- Test: `RestoredMajorityTest.newestRunningBackupWinsAgainstReplacedOnlyVoter`

## Symptom

The voters changed from A to B and C. A was trusted on a backup from before that, while B ran on a newer one. A led alone, without the newer writes.
A and B did the same after a change from A, B and C to C, D and E.
By the code, an only voter also ignores the newer backup of its learner.

## Cause

Neither node has the other among its voters, so they exchange no message, and A needs no vote.

## Fix

None was tried. A sees what it sees if the group never changed, and then it must serve, as in [late-newest-backup-is-discarded](late-newest-backup-is-discarded.md).
B cannot announce its log to all former voters, because a snapshot drops the earlier configurations.
It still knows the initial voters, but the host may no longer have an address for them.
