# A missing sync took an unrelated bug into its group

- State: fixed
- Found by: an existing test
- Test: `BaselineIT.threeNightsAreReportedAsNewOngoingAndFixed`

## Symptom

Three planted bugs read as "about 2 bugs". A fatal torn log tail stood under the title of an unsynced snapshot.

## Cause

Both broke `cannot-restart`. Runs with both bugs made the log's recovery the second suspect of the snapshot's finding.

## Fix

Trials locate a missing sync, so its second and third suspects join it to no finding in another method. One bug may thus have more groups;
that was not measured.
