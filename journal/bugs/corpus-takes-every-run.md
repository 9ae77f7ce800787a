# The corpus could take every run

- State: fixed
- Found by: an independent tester
- Test: `RequiredRunsTest.corpusAlternatesWithFreshRunsUnderATimeLimit`

## Symptom

With `--baseline` and a short time limit, a campaign passed without one fresh run.

## Cause

The corpus was limited to half of the run count, which a time limit leaves unbounded.

## Fix

Without a run count, corpus runs alternate with fresh ones. The corpus takes twice as long to finish.
