# An AppleDouble entry ended `check` after its whole search

- State: fixed
- Found by: an independent model tester
- Test: `CheckedInputsIT.anAppleDoubleFileInTheLibraryIsNoClass`

## Symptom

A library with `._Replica.class` gave a stack trace, status 3 and no report.

## Cause

Every `*.class` entry was parsed for the coverage report.

## Fix

An entry whose name cannot be that of a class is ignored. A damaged class with a valid name is still an error.
