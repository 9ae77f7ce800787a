# A power loss after `check` left empty reports

- State: fixed
- Found by: an independent model tester
- Test: `OutputDirectoryTest.aKillOrPowerLossAtAnyCallKeepsTheLastReportAndEveryForeignFile`

## Symptom

Every output file had 0 bytes, and each later night refused that baseline.

## Cause

The files were renamed without a sync, and no directory was synced.

## Fix

Each file and directory is synced, and `summary.json` last. Only then is the resume log deleted, or the campaign marked as
reported. That costs two syncs for each file. The test runs the output directory on the simulated disk.
