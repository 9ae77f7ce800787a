# `System.getProperties().get` was null for a property that `getProperty` returned

- State: fixed
- Found by: an independent model tester
- Test: `RunIndependenceTest.unlistedPropertyBehavesAsAnEntryOfTheMap`

## Symptom

A recovery that runs on a real JVM was `cannot-restart` if it read `java.runtime.version` with `get` or `containsKey`.
A cleared clone of the properties still had that name, and a deserialized copy threw `NullPointerException`.

## Cause

A node lists only the names that every JVM has. Of all lookups, only `getProperty` found the others, through transient fields.

## Fix

`get`, `getOrDefault` and `containsKey` find them too, until `clear`. The properties are serialized as a plain `Properties`.

A model tester of that fix found that `get` then returned such a name after its `remove`, and that `putIfAbsent` overwrote it. Both were false `cannot-restart` findings, and are fixed.
`replace`, `merge` and the `compute` methods [still see only the listed names](updates-ignore-unlisted-properties.md).
