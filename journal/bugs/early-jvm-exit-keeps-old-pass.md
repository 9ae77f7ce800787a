# A `check` that cannot run any JVM leaves the earlier `pass` in place

- State: open
- Found by: a code review
- Test: `known-bugs/early-jvm-exit-keeps-old-pass/repro`, `FailureStatusIT.aJvmThatFailsDuringItsStartLeavesNoEarlierPass`

## Symptom

`check` exits with 3 or by a signal before it has read its configuration, and `summary.json` is that of the campaign before.

## Cause

Only the configuration says which files of the output directory are inputs, so the archiving follows it.

## Fix

In part. If `check` ends without a verdict, the start script runs `ReportArchiver` in a small JVM without the user's options.
That covers a bad JVM option, a lack of memory, a killed JVM and a SIGTERM. An undecodable argument now archives the report too.

The report stays if Java is missing, if a checkout does not build, or if SIGKILL or a power loss ends the script before the archiving.
A rename of `summary.json` by the script would cover more. It was rejected: the script has no lock, and the last report would be whole
in neither directory. A kill can always precede the first file call.
