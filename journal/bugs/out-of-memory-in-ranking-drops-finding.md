# An error in an edited scenario discarded a finding that replays

- State: fixed
- Found by: an independent model tester
- Test: `ShrinkerTest.anErrorInAnEditedRunDoesNotCostTheFinding`

## Symptom

`check` exited with 3 and no finding, although three runs violated and replayed.

## Cause

Shrinking and ranking run edited scenarios. One took a rare path that exhausted the heap, and its error ended the task.

## Fix

`OptionalTrial` makes an error in an edited run a failed trial. A replay that differs is still an error.
