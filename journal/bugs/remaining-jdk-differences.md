# Some programs still behave differently in the sandbox

- State: open
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.failsComparisonBecauseOfOpenBug`, `failsToRepeatOrderOfPropertiesBecauseOfOpenBug`

## Symptom

Each of these can give a correct library a violation. The tests show them, and expect their comparisons to fail.

- An enum constant that keeps a singleton of an isolated class has another instance than the node. What its constructor stores in such a
  class is lost, unless it [registers an enum constant](other-enums-constant-is-lost.md).
- A directory stream is no `SecureDirectoryStream`, and `Files.lines` ignores interrupts.
- Closing the channel of a `FileOutputStream` does not call an overriding `close`.
- A serializable reference to a redirected method cannot be deserialized.
- A `LinkedHashSet` that holds `List.of(CONSTANT)` does not contain an equal `CopyOnWriteArrayList`.
- A thread's `stackSize` is ignored.
- `Properties` with enum keys has an order that differs between JVMs.
- String concatenation ignores the monitor of a `StringBuffer`, and the iterator of a `Stack` takes the real monitor.
- An access to a mapping beyond its truncated file succeeds.

## Cause

Enums are shared by all nodes, because the JDK caches their constants in the `Class`. A loop that only calls a method has the same shape as a
busy wait. A continuation has no stack size. The other cases are gaps in single replacements.

## Fix

None for these. Making every write of an enum's initializer an escape was tried, and refused Ratis for a harmless cache. The other
cases had no attempt.

With `threads=none`, a thread's name stayed `main` after `setName`, which renamed the checker's thread. The name is now part of the run's
state, like a system property; `returnsResultOfRealPlatform` tests it with `renameCurrentThread`.
