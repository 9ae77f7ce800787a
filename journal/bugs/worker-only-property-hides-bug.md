# A -D option that only a worker had turned a violation into a pass

- State: fixed
- Found by: an independent model tester
- Test: `FleetIT.makesNoRunWithSystemPropertyThatCampaignLacks`

## Symptom

One process found a violation. A fleet whose worker had `-Dlibrary.safe=true` passed the same campaign.

## Cause

A worker checked only that it had the campaign's properties, and `fleet runs` compared none.

## Fix

Both require equal properties, and name those that differ. A worker with another option
[passes its tasks on](one-worker-property-fails-campaign.md).
