# A campaign that failed early left the earlier `pass`

- State: fixed
- Found by: an independent model tester
- Test: `FailureStatusIT.anErrorInTheRunsForChangedCodeIsReported`

## Symptom

`check --baseline` exited with 3, and `summary.json` still said `pass`.

## Cause

The sample runs for changed code ran before the output directory was opened. Their exceptions ended the command, and their
violations were ignored.

## Fix

The earlier reports move away after the files are read, and before any run. A sample that fails joins the corpus, so that the
campaign reports it with its seed.
