# Below `log`, a former pair of voters excused a second vote

- State: fixed
- Found by: a code review
- Test: `LostDiskVoteTest.judgesARestartedCandidateByItsRecoveredVoters`

## Symptom

A group grows from two voters to three. A node loses its disk and votes twice in a term. That passes if the candidate has
restarted.

## Cause

The candidate's voters were bounded only by its applied index, which a restart resets.

## Fix

The bound includes the recovered snapshot and saved configurations and, with `on_append`, the saved entries that the candidate
acknowledged.
