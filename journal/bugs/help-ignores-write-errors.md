# `--help` exited with 0 after a write error

- State: fixed
- Found by: a code review
- Test: `FailureStatusIT.aTextThatCannotBeWrittenIsAnError`, `FleetIT.failsToListRunsAfterWriteError`

## Symptom

On a full disk, `--help`, `--version` and `generate-completion` wrote nothing and succeeded.

## Cause

`System.out` hides its write errors.

## Fix

Each command whose result is its text checks that stream, and exits with 3. That includes `fleet runs`.
