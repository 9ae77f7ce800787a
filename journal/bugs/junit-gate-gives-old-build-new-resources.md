# JUnit's merge gate gave the old build the new build's resources

- State: fixed
- Found by: an independent model tester
- Test: `ClassPathBundleTest.resourcesOfTheLibraryBelongToItsBuild`

## Symptom

In a Gradle layout, a regression in a resource of the library was `pre-existing`, and the test was skipped.

## Cause

A directory of resources has no class that `library` could name, so it was a dependency, which both builds share.

## Fix

The resource directory that belongs to a class directory of the library, by the layout of Gradle or IntelliJ IDEA, is a library jar. So is one that belongs to no class directory.
