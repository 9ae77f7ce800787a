# All nodes share an unrelated field beside an enum's registry

- State: open
- Found by: an independent model tester
- Test: `EnumRegistryTest.failsToIsolateUnrelatedFieldBecauseOfOpenBug`

## Symptom

A correct workload gets `wrong-workload-state` if a class inside an enum assigns both its registry and another mutable field
from local variables.

## Cause

[The fix for a registry's views](enum-registry-view-is-empty.md) shares every field that may have any alias.

## Fix

None yet. It would link two fields only through a common local variable or a read. The earlier fix stays, because a view of a
registry is the more usual code.
