# Reflection found no field in a class of derived constants

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.initializesClassesOfEachNodeLikeRealJvm`

## Symptom

With declared threads, `getFields()` was empty for a class whose constants derive from those of another class.

## Cause

Every field of another class, and every method of `File`, counted as node state. The class was isolated, which removes its
fields.

## Fix

A final field of an immutable type is a constant if its class's initializer has no effects. The methods of `File` that only
handle names are pure. The analysis stays conservative if that class extends another class of the target.
