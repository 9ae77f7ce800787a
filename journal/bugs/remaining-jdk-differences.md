# Some programs still behave differently in the sandbox

- State: open
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.failsComparisonBecauseOfOpenBug`

## Symptom

Each of these can give a correct library a violation. The tests show them, and expect their comparisons to fail.

- An enum constant that keeps a singleton of an isolated class has another instance than the node. What its constructor stores in such a
  class is lost, unless it [registers an enum constant](other-enums-constant-is-lost.md) or the name of one, which is an escape.
- A `LinkedHashSet` that holds `List.of(CONSTANT)` does not contain an equal `CopyOnWriteArrayList`.
- An access to a mapping beyond its truncated file succeeds.

## Cause

Enums are shared by all nodes, because the JDK caches their constants in the `Class`. The other cases are gaps in single replacements.

## Fix

None for these:

- Making every write of an enum's initializer an escape was tried, and refused Ratis for a harmless cache.
- A copy of `LinkedHashMap` would have to extend both the real class and the copy of `HashMap`. That was not attempted.
- Reads of a mapping are not intercepted. That would need a check in every read of any buffer, and was not attempted.

`returnsResultOfRareCall` tests five repaired cases: `SecureDirectoryStream`, interrupts in `Files.lines`, an overriding `close` after a channel's,
and the monitors in a concatenated `StringBuffer` and in the iterator of a `Stack`.
Two others are now escapes, which `reportsEscapeForRareCall` tests: a lambda that cannot be deserialized, and a stack overflow in a thread
that asked for over 64 MiB. A real bug with either symptom is thus an error and no violation.

A comparator that captures an enum's registry through a local variable now gets the shared one (`initializesClassesOfEachNodeLikeRealJvm`).
An iteration over `Properties` with enum keys is an escape. Through a variable of type `Map` it is not, and only the repeated runs detect its order.

With `threads=none`, a thread's name stayed `main` after `setName`, which renamed the checker's thread. The name is now part of the run's
state, like a system property; `returnsResultOfRealPlatform` tests it with `renameCurrentThread`.
