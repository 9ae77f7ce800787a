# `check --attach` of a campaign of 0.2.0 writes no `summary.json`

- State: fixed
- Found by: an independent model tester
- Test: `RegressionScriptsIT`

## Symptom

The command exits with the campaign's verdict, but its directory has only `report.html` and an empty `runs.ndjson`.

## Cause

In 0.2.0 the client wrote the other files, and the ledger stored only the report.

## Fix

The client writes a summary with the verdict and the run count. It has no list of findings, which that ledger lacks, so it is refused as a baseline.
