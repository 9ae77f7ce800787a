# A `check` that cannot run any JVM leaves the earlier `pass` in place

- State: fixed
- Found by: a code review
- Test: `FailureStatusIT.aMissingJavaLeavesNoEarlierPass`, `OutputReuseIT.aCheckoutThatDoesNotBuildSupersedesTheReport`,
  `FailureStatusIT.aJvmThatFailsDuringItsStartLeavesNoEarlierPass`

## Symptom

`check` exits with 3 or by a signal before it has read its configuration, and `summary.json` is that of the campaign before.

## Cause

Only the configuration says which files of the output directory are inputs, so the archiving follows it.

## Fix

The first action of the start script moves the three files that state a verdict to `superseded/`, before it looks for Java or builds. The
second JVM that archived the report after a failure is deleted. [The decision](../output-directory.md) has the alternatives.

A kill can still precede the script's first rename, as it can precede the command itself. The exit status then tells.
