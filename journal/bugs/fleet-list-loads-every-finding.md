# `fleet list` and `fleet prune` hold every finding of every campaign

- State: fixed
- Found by: an independent model tester
- Test: `CampaignStatusTest.listsCountsWithoutFindingsOrFiles`

## Symptom

With 300 campaigns of 5,000 findings, both ran out of heap, and each page blocked the ledger for 1.5 s.

## Cause

A list read the whole progress and outcome of each campaign.

## Fix

Each merge also stores a summary of constant size, which lists, the page `/` and checks of existence read. A campaign of an earlier release has none, and is reduced row by row.
