# A voter change that drops a learner passes

- State: open
- Found by: [a blind score](../fifth-blind-score.md)
- Test: `MissedBugsIT.reportsTriggeredMutant`

## Symptom

The mutant `voter-removal-drops-learners` passes every campaign, and a script with its trigger.

## Cause

No rule compares the learners of a committed configuration with the requests. `settle` takes its members from the saved
configuration, so it does not wait for the dropped learner.

## Fix

None; the test is expected to fail. A script that ends with `catch_up` of the learner is only inconclusive.

A rule needs a new capability. `TargetNode.changeVoters` promises nothing about learners, and a correct adapter may replace the
whole configuration from an older view, as that of Ratis does.

For the bundled library, the mutant fails `ClusterTest.voterRemovalKeepsLearners`, which `mutants/verify` checks.
