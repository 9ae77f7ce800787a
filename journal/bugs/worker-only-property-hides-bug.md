# A -D option that only a worker had turned a violation into a pass

- State: fixed
- Found by: an independent model tester
- Test: `FleetIT.makesNoRunWithSystemPropertyThatCampaignLacks`

## Symptom

One process found a violation. A fleet whose worker had `-Dlibrary.safe=true` passed the same campaign.

## Cause

A worker checked only that it had the campaign's properties, and `fleet runs` compared none.

## Fix

Both require equal properties, and name those that differ. One worker with another option makes a campaign an error, even if the
library never reads that option.
