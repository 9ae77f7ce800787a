# An old jar in a bundle replaced the new build

- State: fixed
- Found by: an independent model tester
- Test: `TargetBundleTest.rejectsStaleJarInBundle`

## Symptom

With `replica-1.0.jar` left beside a faulty `replica-1.1.jar` in `library/`, a campaign passed.

## Cause

The jar whose name sorts first supplied each class. Only `--library` was checked for two versions of a class.

## Fix

`adapter/`, `library/` and the library of a JUnit test get the same check, and the error names the jars. `dependencies/` has
[its own check](stale-dependency-hides-new-one.md).
