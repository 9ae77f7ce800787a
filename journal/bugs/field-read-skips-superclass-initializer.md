# A read of a subclass's constant skipped the superclass's initializer

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.initializesClassesOfEachNodeLikeRealJvm`

## Symptom

With declared threads, what the superclass's initializer registers was missing after a read of a field of the subclass.

## Cause

Only the static methods and constructors of a shared class initialized its isolated supertypes.

## Fix

An access to its static fields does so too. Creating a lambda still does not initialize its interface in the node.
