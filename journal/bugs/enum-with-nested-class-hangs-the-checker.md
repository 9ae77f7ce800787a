# A top-level enum with two constants and a nested class hung the checker

- State: fixed
- Found by: an independent model tester
- Test: `EnumRegistryTest.rewritesNestedClassOfTopLevelEnum`

## Symptom

The simulation thread looped for ever while it rewrote a class that is nested in such an enum.

## Cause

`EnumRegistries.listAccesses` took the second call of the enum's constructor for a constant with a body, since the outer name of a
top-level class is its own name. It then queued the same call again.

## Fix

Only a constructor of a nested class queues the enum's constructors, and those queue nothing but their bodies, each once.
