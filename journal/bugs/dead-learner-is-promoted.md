# A voter change promoted a dead learner, and the group stopped

- State: fixed
- Found by: an independent model tester
- Test: `RequestOutcomeTest.changeThatNeedsDeadVotersOrLearnerIsAbandoned`

## Symptom

An only voter added a learner that had been dead for 10 s. It appended the joint configuration, and served nothing afterwards.

## Cause

An acknowledgement of any age showed that a new voter had caught up. Retained voters were not checked at all.

## Fix

The joint configuration waits until each new voter, and a majority of the new set, is confirmed and has answered within two
election timeouts. A node that dies within that time still stops the group, as one that dies just after the change does.
