# `check /dev/stdin` failed on an unlinked file

- State: fixed
- Found by: an independent model tester
- Test: `OutputReuseIT.readsAConfigurationFromAnUnlinkedStandardInput`

## Symptom

A configuration in a here-document gave status 3 and `NoSuchFileException: /dev/stdin` in some shells.

## Cause

`ReportArchive` resolved the real path of each input that is a regular file. An unlinked file has none.

## Fix

A file without a real path is not in the output directory, so the archiving ignores it.
