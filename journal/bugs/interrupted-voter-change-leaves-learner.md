# An interrupted voter change leaves a learner

- State: fixed
- Found by: an independent model tester
- Test: `InterruptedVoterChangeIT`, `LearnerRemoverTest`

## Symptom

After a leader change, a new voter that had not caught up stayed a learner. `PUT /v1/voters` did not remove it.

## Cause

The change's deadline existed only in the old leader's memory.

## Fix

The server has no other learners. So `PUT /v1/voters` first removes those that it does not name, and the leader removes any after 60 s.
The library cannot tell them from those of `addLearner`; its host calls `removeLearner`.
