# Under JUnit, a directory of resources could not be looked up

- State: fixed
- Found by: an independent model tester
- Test: `ClassPathBundleTest.treatsWorkloadsResourcesAndVariedAdaptersLikeTheAdapter`

## Symptom

A correct server that calls `getResource` for a directory got `cannot-restart`.

## Cause

The temporary jar of a class directory had entries only for files.

## Fix

It has an entry for each directory too.
