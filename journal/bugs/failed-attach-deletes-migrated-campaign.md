# A failed `check --attach` let retention delete a campaign

- State: fixed
- Found by: an independent model tester
- Test: `LedgerTest.keepsReportedCampaignThatHasNothingToDownload`

## Symptom

`check` exited with 3 for a campaign without a verdict, and downloaded nothing. A week later the campaign was deleted, with the
only list of its violations.

## Cause

One column both ended attaching and started the retention period.

## Fix

Reporting a campaign without an outcome only ends attaching. Failed and rolled-back campaigns stay until `fleet prune` deletes
them.
