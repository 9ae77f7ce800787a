# `check` refused a finding of the JUnit extension

- State: fixed
- Found by: an independent model tester
- Test: `CheckedInputsIT.aSavedFindingMayNameItsTargetByTheAdapterClassAsJUnitDoes`

## Symptom

Under `saved_findings` it was "for another target".

## Cause

The extension names its target after the adapter's class, and `check` compared that with a path.

## Fix

The class of the loaded adapter is accepted too.
