# The code source had no parent directory

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.returnsResultOfRealPlatform`

## Symptom

A library that looked for a file beside its jar got a `NullPointerException`.

## Cause

The location was `file:/`.

## Fix

It is `file:/./`, which exists on every simulated disk and has the root as its parent.
