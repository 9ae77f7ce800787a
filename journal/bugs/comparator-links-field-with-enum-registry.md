# A common comparator made all nodes share an unrelated field

- State: fixed
- Found by: an independent model tester
- Test: `EnumRegistryTest.readsAliasOfRegistryLikeRealJvm`

## Symptom

A correct workload could not restart if a sorted set had the same comparator as an enum's registry.

## Cause

`FieldAliases` took the comparator for a mutable object that both fields reach.

## Fix

A `Comparator` links nothing. A common object of any other type that may be mutable still links two fields.
