# The commands of `previous/report.html` failed

- State: fixed
- Found by: an independent model tester
- Test: `CheckedInputsIT.thePageOfAnEditedInstallationReplaysElsewhereAndFromPrevious`

## Symptom

They exited with 2, because a jar did not exist.

## Cause

`findings/` moved to `previous/`, and `builds/` did not.

## Fix

The jars are files of the report, and move with it. Two reports of one build thus hold it twice.
