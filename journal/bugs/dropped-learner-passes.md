# A voter change that drops a learner passes

- State: fixed
- Found by: [a blind score](../fifth-blind-score.md)
- Test: `DeclaredPromisesIT.reportsOnlyTheMutant`

## Symptom

The mutant `voter-removal-drops-learners` passes every campaign, and a script with its trigger.

## Cause

No rule compares the learners of a committed configuration with the requests. `settle` takes its members from the saved
configuration, so it does not wait for the dropped learner.

## Fix

The rule `unrequested-removal`, for a target that declares `KEEPS_MEMBERS`: the bundled library and MicroRaft. Ratis and SOFAJRaft
replace the whole configuration with their caller's, so they promise nothing. See [declared promises](../declared-promises.md).
