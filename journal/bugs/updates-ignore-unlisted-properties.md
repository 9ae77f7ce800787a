# `replace`, `merge` and `compute` ignore unlisted system properties

- State: open
- Found by: a model tester of [the fix for lookups](unlisted-property-is-no-map-entry.md)
- Test: `RunIndependenceTest.updateIgnoresAnUnlistedPropertyBecauseOfOpenBug`

## Symptom

On a node's system properties, `replace`, `merge`, `compute`, `computeIfAbsent` and `computeIfPresent` treat `java.runtime.version` as absent, although `get` returns it.
A library that relies on their results can get a false violation. None has been seen in a real library.

## Cause

A node [lists only some properties](../../docs/interception.md). `ProcessProperties` overrides the lookups that find the others, and inherits these methods.

## Fix

None was tried. Each method needs an override that holds no real monitor while it calls the library's function, which can be suspended.
