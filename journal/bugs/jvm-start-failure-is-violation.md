# A JVM that could not start exited as a violation

- State: fixed
- Found by: an independent model tester
- Test: `FailureStatusIT.aJvmThatRunsNothingGivesNoVerdict`

## Symptom

A mistyped `JAVA_OPTS` gave status 1, so a gate reported a violation, and git a bad commit.

## Cause

The launcher passed on the status of `java`, and `set -e` that of any failed command.

## Fix

For each command with a verdict, the launcher waits for the JVM, which reports a pass as 100 and a violation as 101. A plain 0 or
1 becomes 3, or 128 with `--bisect`. The JVM ends when the launcher is killed.

That caused a bug, which `FleetIT` found: a command that was repeated right after a SIGKILL met the old JVM's lock on `--output`.
A campaign therefore waits up to 20 seconds for a lock whose command has ended.

The command's process id is that of the script, so SIGSTOP must go to the process group. A trial `java -version` would have kept
`exec`, but misses a later lack of native memory.
