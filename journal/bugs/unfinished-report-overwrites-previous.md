# An unfinished report overwrote the one in `previous/`

- State: fixed
- Found by: an independent model tester
- Test: `OutputDirectoryTest.aKillOrPowerLossAtAnyCallKeepsTheLastReportAndEveryForeignFile`

## Symptom

After a full disk, `previous/` held the summary of one campaign and the page of another.

## Cause

Every file was moved, whether or not its campaign had finished.

## Fix

Only a report with `summary.json` moves. The listed files of an unfinished one are deleted, together with its temporary file.
