# A trusted learner makes its restarted only voter lost

- State: open
- Found by: an independent model tester
- Test: `RestoredMajorityTest.onlyVoterServesAfterRestartBesideTrustedLearner`

## Symptom

In a full restore, the only voter restarted without options before the election, against the manual. The cluster answered 503 until another trusted start of that voter. No data was lost.

## Cause

The learner leads, and sends a configuration of one voter that this unconfirmed voter lacks. That makes the voter lost.

## Fix

None was tried. The rule keeps an old copy of a former only voter from leading alone, and the disk does not record the trust that would exempt this node.
The fix that [lets the learner lead](only-voter-ignores-newest-backup-of-learner.md) causes this outage. It stays, because the same steps lost writes without it.
