# JUnit ignored `environment.properties` in a directory of resources

- State: fixed
- Found by: an independent model tester
- Test: `ClassPathBundleTest.treatsWorkloadsResourcesAndVariedAdaptersLikeTheAdapter`

## Symptom

In every Gradle build, `System.getenv` returned null for a declared variable, so the test checked another configuration.

## Cause

The file is read only from adapter jars, and Gradle keeps resources apart from the adapter's classes.

## Fix

A directory with Crashpoint's resources and no class is an adapter jar. The variables of any other directory on the class path count too.
