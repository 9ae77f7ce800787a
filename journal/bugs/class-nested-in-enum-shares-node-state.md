# A pure helper made a class nested in an enum shared

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.initializesClassesOfEachNodeLikeRealJvm`

## Symptom

All nodes shared a static set, so the second node could not start.

## Cause

Any use of a static member by the enum's initializer made the nested class a registry.

## Fix

Only an access to a mutable field, or a call that may store, makes it one. Outlines have no method bodies, so declared types
decide: a static `void` helper, such as a validation, still makes its class shared.
