# A former only voter that the newest backup lists as a learner leads alone

- State: open
- Found by: an independent model tester
- Test: `RestoredMajorityTest.formerOnlyVoterWaitsForNewestBackupThatListsItAsLearner`

## Symptom

A was backed up as the only voter, replaced by B and C, and added again as a learner. In a full restore, A answered with old data and acknowledged a write, which was lost once B and C had a leader.

## Cause

A trusted node announces its log only to its voters.

## Fix

None was tried. The announcement is a pre-vote, so sending it to learners would let an untrusted learner with a longer log refuse it and campaign.
That learner could then block the restore, or bring back the history that it abandons. A fix needs an announcement that learners do not answer.
