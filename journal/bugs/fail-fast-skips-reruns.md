# `--fail-fast` ended before the reruns

- State: fixed
- Found by: an independent model tester
- Test: `BaselineChainIT.failFastWaitsForTheReruns`

## Symptom

With one thread, or with only a time limit, an old finding was labelled `new`.

## Cause

`CampaignState.isDone` did not wait for the queued reruns after a final finding.

## Fix

It waits for them.
