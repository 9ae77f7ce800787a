# An old jar in `dependencies/` replaced the new one

- State: fixed
- Found by: a code review
- Test: `TargetBundleTest.rejectsTwoVersionsOfADependencyUnlessTheBuildIsSaved`

## Symptom

With two versions of a dependency, the campaign checked the one whose name sorts first.

## Cause

Only the adapter and the library were checked for two versions of a class.

## Fix

Two dependencies are refused if they share at least half of the classes of one, and one of those differs. Unrelated jars may
repeat fewer. A saved build is exempt, so that stored findings replay.
