# An exception's factory method names the finding

- State: fixed
- Found by: an independent model tester
- Test: `NodeThreadsTest.stallNamesALockOrAnExceptionThatStillHasAnEffect`

## Symptom

Five of 20 findings in Berkeley DB JE were `EnvironmentFailureException in EnvironmentFailureException.unexpectedState`, and formed one group. Only the first words of their messages told them apart.

## Cause

A failure is named by the innermost frame of the library, which was a static factory of the exception.

## Fix

Frames of the exception's class and its superclasses are skipped, like those of assertion classes.
