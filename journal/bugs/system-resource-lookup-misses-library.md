# System resources came from the checker's class path

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.returnsResultOfRealJvm`

## Symptom

`ClassLoader.getSystemResourceAsStream` returned null for a file in the library's jar.

## Cause

The static methods of `ClassLoader` were not replaced.

## Fix

They use the target's loader.
