# Under JUnit, a threaded library hung in a run without faults

- State: fixed
- Found by: an independent model tester
- Test: `CheckedInputsIT.theCheckersOwnJarsAmongTheDependenciesChangeNoRun`

## Symptom

Ratis got `cannot-restart` from the JUnit extension, in a scenario that `replay` passes.

## Cause

A test's class path includes the sandbox's jar. The rewriters read its classes from the bundle and took them for the target's,
although the parent loader supplies them unrewritten.

## Fix

`BundleClasses` ignores every class that the parent loader supplies.
