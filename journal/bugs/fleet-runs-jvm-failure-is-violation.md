# `fleet runs` exited with 1 if its JVM could not start

- State: fixed
- Found by: an independent model tester
- Test: `FailureStatusIT.aJvmThatRunsNothingGivesNoVerdict`

## Symptom

`JAVA_OPTS=-Xmx1k crashpoint fleet runs` exited with the status of a violation. `replay --bisect=true` exited with 3, which git reads as bad.

## Cause

The start script translated the JVM's status only for other commands, and recognized only a bare `--bisect`.

## Fix

It also translates the status of `fleet runs` and `fleet audit`, and recognizes `--bisect=VALUE`.
