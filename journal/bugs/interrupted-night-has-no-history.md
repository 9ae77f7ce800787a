# Keeping an interrupted night as the baseline lost all history

- State: fixed
- Found by: an independent model tester
- Test: `OutputDirectoryTest.anInterruptedCampaignStandsForItsBaselineUntilItFinishes`

## Symptom

A job that followed the manual replaced its baseline with the output of a night that had got SIGTERM. Every later night exited with 2.

## Cause

Only a finished report held the history and the findings.

## Fix

A night copies its baseline into its output directory, and deletes the copy once it has finished. `--baseline` reads that copy if there is no report.
