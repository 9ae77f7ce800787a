# A view of an enum's registry was empty

- State: fixed
- Found by: an independent model tester
- Test: `EnumRegistryTest.readsAliasOfRegistryLikeRealJvm`

## Symptom

A correct workload got `node-failed` if a local variable linked the registry and its view.

## Cause

Since [an earlier fix](enum-helper-shares-nested-class.md), a view was shared only if the initializer read the registry's field.
Otherwise each node wrapped a new, empty map.

## Fix

`EnumRegistries` lists the fields that may have an alias: the initializer reads them, or their assignment uses a local reference or
another mutable field, or is part of a larger expression. If one of them is shared, all are, even an unrelated one.
A first attempt omitted the fields that are read, and so missed the backing list of a wrapped registry.
