# `check` exited with 2 when a restore removed its campaign

- State: fixed
- Found by: an independent model tester
- Test: `FleetTest.losingFollowedCampaignIsNoUsageError`

## Symptom

The backup predated the campaign, and `check` reported bad usage.

## Cause

Every 404 was taken for a mistake of the user.

## Fix

A 404 while following or downloading a campaign gives status 3. `--attach` checks its id first, so an unknown one still gives 2,
and moves no report.
