# An error at the start of `check` left the earlier `pass` in place

- State: fixed
- Found by: an independent model tester
- Test: `OutputReuseIT.aMissingTemporaryDirectoryArchivesTheReportAndKeepsTheInputs`

## Symptom

With an unusable `java.io.tmpdir`, `check` exited with 3, and `summary.json` still held the last campaign's `pass`.

## Cause

The jars were copied and loaded, and a canary patch was built, before the earlier report was archived.

## Fix

Every failure archives the report. The canary is built after the archiving, so a kill during that build leaves no old
verdict.
