# `replay --trace-output` failed with several groups if only another timing showed the bug

- State: fixed
- Found by: an independent model tester
- Test: `SeveralGroupsIT.traceOutputHoldsTheRunThatReplacesAPassingOne`

## Symptom

A script with two groups passed, and broke a rule with another seed. `replay --trace-output` then printed no violation, but
"FileAlreadyExistsException: is not empty". The directory held the trace of the passing run. A finding file takes the same path.

## Cause

`replay` writes the trace of the file's own run, and then that of the run which replaces it. The trace of one group overwrites an earlier one.
That of several groups refuses a directory with any file.

## Fix

`replay` deletes the groups of its first run before the second. It still refuses a directory that had files at its start.
