# A lambda over an enum's registry was an escape

- State: fixed
- Found by: a code review
- Test: `EnumRegistryTest.readsAliasOfRegistryLikeRealJvm`, with `addBesideLambda`

## Symptom

A class nested in an enum was an escape if its initializer only stored a lambda that reads the registry. It passed with 0.3.0.

## Cause

[An earlier fix](enum-registry-shares-unrelated-field.md) took the creation of a lambda for a call of it.

## Fix

A lambda is no call if it goes straight into a field that the initializer never reads. One that is passed to a method may be called, and stays an escape.
