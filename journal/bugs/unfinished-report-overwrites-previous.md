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

In 0.3.0, `OutputDirectoryTest` expected a finding in `previous/` although its directory had no summary. That assertion required this bug.
`movesFindingsWithoutASummaryButNotTheInputOrOtherFiles` has the same files, and expects that finding in `replaced-*`.
