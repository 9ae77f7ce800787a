# A long campaign left the list page when it stopped

- State: fixed
- Found by: an independent model tester
- Test: `LedgerTest.listsCampaignThatStoppedLastFirst`

## Symptom

After 100 merge checks, a night that had just ended was not listed.

## Cause

The page ordered stopped campaigns by their submission.

## Fix

The ledger stores when a campaign stops, and the page orders by that.
