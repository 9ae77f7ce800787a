# A log with a flipped bit could not be exported at all

- State: fixed
- Found by: an independent tester of the Raft library
- Test: `DamagedExportTest.everyFlippedByteIsReportedAndLeavesExportablePrefix`, `gapBehindSnapshotLosesNothing`

## Symptom

The export failed with "the synced record is damaged", also with `--accept-missing-entries`, and beside intact directories.

## Cause

It read the log with recovery's code, which throws before the loss handler is asked.

## Fix

`HistoryRecovery.readHistory` ends the log at the first damaged record or gap after the snapshot. The rest counts as missing.
