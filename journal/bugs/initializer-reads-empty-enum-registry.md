# A node's initializer read an empty copy of an enum's registry

- State: fixed
- Found by: an independent model tester
- Test: `EnumRegistryTest.reportsEscapeIfHelperOfInitializerUsesRegistry`

## Symptom

A nested class that initialized its enum, and then sized an array by the registry, got the size 0.

## Cause

Since [an earlier fix](enum-registry-shares-unrelated-field.md), each node's initializer has a private registry, which the enum never fills.

## Fix

An initializer that reads the registry after it has used the enum is an escape. Sharing the derived fields was rejected, because they may be mutable.
With 0.3.0 the same program was an error too.
