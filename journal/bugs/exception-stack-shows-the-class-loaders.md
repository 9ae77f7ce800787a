# An exception's stack has the frames of the checker's class loaders

- State: fixed
- Found by: a model review of the known limits
- Test: `ThreadStackTest`, with `loadMissingClass`

## Symptom

A `ClassNotFoundException` held lines of `TargetClassLoader` and `ApiClassLoader`. A message that carries it would change with the checker's source.

## Cause

`PortableStackTraces` hid the sandbox's subpackages, but not these two classes of its root package.

## Fix

It hides them too.
