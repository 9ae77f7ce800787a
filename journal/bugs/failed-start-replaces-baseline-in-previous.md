# A failed start replaced a baseline in `previous/`

- State: fixed
- Found by: an independent campaign tester
- Test: `OutputReuseIT.aFailureMovesNothingThatTheCommandWouldKeep`

## Symptom

After `check --output out --baseline out/previous` had failed to start, the same command took another report for its baseline, and passed.
A failed `check --help` also archived the report.

## Cause

The archiving after a usage error read only `--output`. The [fix for failed starts](early-jvm-exit-keeps-old-pass.md) reused it.

## Fix

A failed command moves nothing if its baseline is `previous/`, or if it asks for help or the version.
