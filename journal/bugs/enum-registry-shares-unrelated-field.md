# All nodes share an unrelated field beside an enum's registry

- State: fixed
- Found by: an independent model tester
- Test: `EnumRegistryTest.readsAliasOfRegistryLikeRealJvm`, `reportsEscapeIfHelperOfInitializerUsesRegistry`

## Symptom

A correct workload gets `wrong-workload-state` if a class inside an enum assigns both its registry and another mutable field
from local variables.

## Cause

[The fix for a registry's views](enum-registry-view-is-empty.md) shares every field that may have any alias.

## Fix

`FieldAliases` follows the initializer's data flow, so only fields that may reach a common mutable object are shared. This also replaces the rule
that shared every field once the initializer read the registry. Each node repeats the initializer on private copies of the shared fields.
If the initializer uses the registry through a method, that is not possible, and the class is an escape.

Linking by a local variable's slot was rejected, because the compiler reuses slots. A call is assumed to link its arguments, so a copy of the
registry counts as a view.
