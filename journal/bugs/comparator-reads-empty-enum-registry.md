# A comparator over an enum's registry reads an empty copy

- State: open
- Found by: an independent model tester
- Test: `known-bugs/comparator-reads-empty-enum-registry/repro`

## Symptom

A correct workload gets `node-failed` with a `NullPointerException`. It fails with 0.3.0 too.

## Cause

`FieldAliases` treats each `Comparator` as immutable, so a node's comparator captures its initializer's private, empty map.

## Fix

None was tried yet. The same method reference in a `Function` field works.
