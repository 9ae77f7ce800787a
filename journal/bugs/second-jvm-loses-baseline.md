# The first JVM moved the baseline that the second one needed

- State: fixed
- Found by: an independent model tester
- Test: `JvmRestartIT.theSecondJvmKeepsADownloadedBaselineInItsOutputDirectory`

## Symptom

`check --fail-fast` on a downloaded output directory exited with 2 in the middle of its search.

## Cause

A report without the lock file moved to `replaced-*`, and the second JVM read all inputs again.

## Fix

The first JVM hands its resolved inputs and its copies of the jars to the second. A report without a lock file or manifest moves
to `previous/`, where a repeated command finds it.
