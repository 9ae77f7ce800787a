# A browser test read a campaign's page during the ledger's election

- State: fixed
- Found by: CI
- Test: `fleet.test.js`, "a running campaign stalls, survives its coordinator, and is cancelled"

## Symptom

In one of four runs, the page of a surviving coordinator had no state right after another coordinator was killed.

## Cause

The test was written for coordinators on one SQLite file, where any of them answers at once. It now uses the replicated ledger, and may kill the leader.

## Fix

The test waits for the first page that has a state, and makes the same assertion on that page.
