# What an enum's constructor stored in another class was discarded

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.returnsResultOfRealJvm`, `RealJvmComparisonTest.reportsEscapeIfEnumChangesIsolatedClass`

## Symptom

An enum whose constants register themselves in a map of a nested class found that map empty on every node. Also,
`Class.forName` with a loader, `ensureInitialized` and the use of a subtype did not run an isolated initializer.

## Cause

An enum is initialized once for all nodes, with temporary copies of the isolated classes. Only a class's own members and
`Class.forName(name)` triggered its initializer.

## Fix

A nested class that the enum's initialization uses is shared like the enum. A constant that is stored in any other isolated
class is an escape that names `sharedClasses`. Initializers follow JVMS 5.5, and a failed one does not run again.

The first attempt made every write to a temporary copy an escape. That refused Ratis, whose enums fill a cache of class
names. Isolating enums is not possible, because `EnumSet` and `valueOf` cache the constants in the `Class`.
