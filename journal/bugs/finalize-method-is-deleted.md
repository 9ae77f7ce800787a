# A library's own call of `finalize` did nothing

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.returnsResultOfRealJvm`

## Symptom

A library that syncs a file in a method named `finalize` got `durable-entry-lost`.

## Cause

The rewriter deleted the method, to keep the garbage collector from calling it.

## Fix

The method stays, and returns at once outside a node. Renaming it would break calls through `Object` and reflection. Such
objects survive one more collection.
