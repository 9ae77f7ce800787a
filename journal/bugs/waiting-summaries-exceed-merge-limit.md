# One slow task could fail a campaign with millions of `--runs`

- State: fixed
- Found by: a code review
- Test: `SummaryBatchTest`

## Symptom

With 10,000 summaries of 4 KB behind one slow task, the plan of a search took 37.5 MB. A fleet accepts merge results of 32 MiB,
and fails a campaign whose merge fails. This was measured on the encoded plan, not on a fleet.

## Cause

Summaries are merged in the order of their tasks, and up to 16,384 waited inside the campaign's state.

## Fix

The state holds at most 512 summaries of each search. The others are artifacts, in batches of 256, which the ledger keeps with the campaign.
Allowing fewer open tasks was rejected: it would change the runs of a seed, and leave a large fleet idle.
