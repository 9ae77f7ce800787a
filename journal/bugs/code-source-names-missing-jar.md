# The code source named a jar that did not exist

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.returnsResultOfRealPlatform`

## Symptom

A library that read the manifest of its own jar could not start.

## Cause

The location was `file:/target.jar`, which no simulated disk has.

## Fix

The location is the directory `file:/`, so a library takes its path for unpacked classes. A null location was rejected,
because many libraries dereference it.
