# A restore dropped a finding history without a warning

- State: fixed
- Found by: an independent model tester
- Test: `LostFilesTest.restoreNamesSeriesWhoseHistoryLacksFile`

## Symptom

A restore omitted a series' history of 64 KiB or more if no source had an intact copy of its file, and printed nothing.

## Cause

The warning named only the campaigns that owned a lost file, and a history belongs to none.

## Fix

The restore names each such series in a warning. No source holds the content, so it cannot be restored.
