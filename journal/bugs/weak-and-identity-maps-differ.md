# Weak and identity maps differ from the JDK's

- State: fixed
- Found by: an independent model tester, and a code review
- Test: `RealJvmComparisonTest.returnsResultOfRealPlatform`

## Symptom

With threads, every `HashMap` was a `WeakHashMap`. An `IdentityHashMap` was not serializable, and its `containsValue` used `equals`.

## Cause

`WeakHashMap` was renamed to `HashMap`. `SeededIdentityMap` inherited both properties from `AbstractMap`.

## Fix

A weak map has its own subclass of `HashMap`. `SeededIdentityMap` is serializable, and `containsValue` compares references.
