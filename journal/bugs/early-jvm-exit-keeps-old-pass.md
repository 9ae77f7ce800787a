# A JVM that ends during its start leaves the earlier `pass` in place

- State: open
- Found by: a code review
- Test: `known-bugs/early-jvm-exit-keeps-old-pass/repro`

## Symptom

`check` exits with 3 or by a signal before it has read its configuration, and `summary.json` is that of the campaign before.

## Cause

Only the configuration says which files of the output directory are inputs, so the archiving follows it.

## Fix

None. The start script could narrow the interval, but has no lock on the directory. A kill can always precede the first file call.
