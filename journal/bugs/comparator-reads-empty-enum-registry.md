# A comparator over an enum's registry reads an empty copy

- State: fixed
- Found by: an independent model tester
- Test: `EnumRegistryTest.readsAliasOfRegistryLikeRealJvm`, with `compareByRegistry` and `sortSetByRegistry`

## Symptom

A correct workload gets `node-failed` with a `NullPointerException`. It fails with 0.3.0 too.

## Cause

`FieldAliases` treats each `Comparator` as immutable, so a node's comparator captures its initializer's private, empty map.

## Fix

A final comparator that is linked only with the registry is shared with it. In a node's initializer, a method reference that becomes a
comparator binds the shared field, so a node's own sorted set can use it too.

Treating comparators as mutable was rejected, because all sets with one comparator would be shared. A node's set whose comparator captures the
registry through a local variable [remains open](remaining-jdk-differences.md).
