# One coordinator's wrong clock deletes every downloaded campaign

- State: fixed
- Found by: an independent model tester
- Test: `LedgerTest.deletesNothingAfterStepOfWallClock`, `CampaignStatusTest.retainedTimeIgnoresStepsOfWallClock`

## Symptom

The leader's clock was eight days ahead for a minute, and every downloaded campaign was deleted from all replicas. A step of an hour deleted the jars of a `check` that had not yet submitted.

## Cause

Retention compared stored times with the wall clock of whichever coordinator led.

## Fix

Both times are on `RetentionClock`, a row that cycles advance once a second, by at most 3 s. The migration to schema version 9 starts every campaign's period again.
A first version kept their ages relative to the newest stored time. An independent model tester showed that one future time of release 0.5.0 then deleted them all.
Time in which no coordinator runs no longer counts.

`fleet prune --older-than` at first kept the wall clock, so a clock that was behind at a submission, or ahead during the command, still deleted a new campaign.
It now compares the campaign's age on `RetentionClock`. On a fleet that is mostly stopped, it deletes later than the calendar says.
