# A finding read as fixed on another JDK

- State: fixed
- Found by: a model review of [the traces that depend on the JDK](jdk-version-changes-the-trace.md)
- Test: `MissingEvidenceIT.aPassOnAnotherJdkIsNoFix`

## Symptom

A library's recovery fails only on one release of Java. On another release, and after any change of the library, `replay` of the finding exited with 0.

## Cause

A finding file recorded its build and its `-D` options, but not its JDK.

## Fix

The file has `finding.jdk`, the feature release. On another one, a pass is inconclusive for `replay`, `--bisect`, `--baseline` and `saved_findings`. A violation still counts, and `confirm` records the running JDK.

The cost is that a real fix is confirmed only on the recorded release, also in a fleet whose workers have several. [That now holds only for a build that can tell releases apart](real-fix-is-inconclusive-on-another-jdk.md).
