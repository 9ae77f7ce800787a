# A wrapper from `Collections::synchronizedList` took the real monitor

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.returnsResultOfRealThreads`

## Symptom

An iteration inside `synchronized (list)` threw `ConcurrentModificationException`.

## Cause

`Relocation` redirected calls of the factory, but not its handle in an `invokedynamic`.

## Fix

It redirects the handle too.
