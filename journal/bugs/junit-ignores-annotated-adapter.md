# JUnit ran another adapter than the annotated one

- State: fixed
- Found by: an independent model tester
- Test: `TargetBundleTest.prefersTheDeclarationsOfTheAdapterToThoseOfTheLibrary`

## Symptom

A test with a faulty adapter passed if its library's jar had a service file for `Target`.

## Cause

Library jars come first on the target's class path, and the first provider was used. The same held for `interception.properties`.

## Fix

Both files are read from the adapter's jars first. Classes and other resources still come from the library first.
