# Of two jars with one name, only one was saved

- State: fixed
- Found by: an independent model tester
- Test: `SavedBuildsTest.savesJarsWithEqualOrUnsortedNamesInClassPathOrder`

## Symptom

The command of `report.html` ended with `NoClassDefFoundError`.

## Cause

A saved jar was identified by its file name.

## Fix

The names are numbered unless they already give the same class path.
