# Below claim level LOG, a new snapshot's content under old metadata is answered "correct"

- State: fixed
- Found by: an independent model tester
- Test: `ReadBackBelowLogTest.newContentUnderOldMetadataIsIncorrect`, `stateBeyondEveryAppliedCommandMustFollowFromTheLog`

## Symptom

B recovered the state after index 8, with a snapshot at index 1, a history through index 3 and the old voters. The sweep passed.

## Cause

The lower rules rejected a state behind the snapshot, but accepted any saved state beyond the history, and any state beyond the last applied command.

## Fix

A state beyond the history's end is rejected at every level. A state beyond the last applied command must equal a replay of the recovered log.
