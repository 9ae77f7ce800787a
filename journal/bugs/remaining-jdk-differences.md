# Two uses of enum constants behave differently in the sandbox

- State: limit
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.differsFromRealJvmAsDocumented`

## Symptom

Each of these can give a correct library a violation. Neither has occurred in a real library.

- An enum constant that keeps a singleton of an isolated class has another instance than the node. What its constructor stores in such a
  class is lost, unless it [registers an enum constant](other-enums-constant-is-lost.md) or the name of one, which is an escape.
- A `LinkedHashSet` that holds `List.of(CONSTANT)` does not contain an equal `CopyOnWriteArrayList`, or an equal list of the library's own class.

## Cause

The JDK caches an enum's constants in its `Class`, and gives them identity hash codes that cannot be set. So all nodes share the constants, and a
rewritten class hashes their names while the JDK's own classes do not.

## Fix

None exists within one class loader for each target. A class loader for each incarnation would give each node its own constants, but every start would
load and compile the library again. A cold start of Ratis takes seconds, and a whole warm run 0.4 s. It would not make the hash codes equal either.

- Making every write of an enum's initializer an escape was tried, and refused Ratis for a harmless cache. Refusing every captured singleton would
  refuse the common enum of stateless strategies.
- Giving the nodes the instance that the enum captured depends on which class a JVM initialized first, so a finding would not replay.
- Letting the copies of the JDK's collections return real hash codes was tried. It misses a library's own collections, and the sandbox would have to
  hash a `Vector` through its iterator, outside its monitor. That adds a false `ConcurrentModificationException`.
- A copy of `LinkedHashMap` would have to extend both the real class and the copy of `HashMap`.

`sharedClasses` is the remedy for the first case.

The tester's other cases are repaired, or are escapes: see `returnsResultOfRareCall`, `reportsEscapeForRareCall` and
[the truncated mapping](access-beyond-mapped-file-succeeds.md). An iteration over `Properties` with enum keys is an escape. Through a variable of type
`Map` it is not, and only the repeated runs detect its order.
