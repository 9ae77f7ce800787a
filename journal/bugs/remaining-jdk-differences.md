# Some programs still behave differently in the sandbox

- State: open
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.failsComparisonBecauseOfOpenBug`

## Symptom

Each of these can give a correct library a violation. The test shows them, and expects its comparison to fail.

An enum constant that keeps a singleton of an isolated class has another instance than the node. What its constructor stores
in such a class is lost, unless it is a constant of that enum.

An `IdentityHashMap` is not serializable, and a directory stream is no `SecureDirectoryStream`.

Closing the channel of a `FileOutputStream` does not call an overriding `close`. A serializable reference to a redirected
method cannot be deserialized. A `LinkedHashSet` that holds `List.of(CONSTANT)` does not contain an equal
`CopyOnWriteArrayList`. With threads, every `HashMap` is a `WeakHashMap`.

Reported, but without a test: a thread's `stackSize` is ignored. `Properties` with enum keys has an order that differs
between JVMs. String concatenation ignores the monitor of a `StringBuffer`, and the iterator of a `Stack` takes the real
monitor. An access to a mapping beyond its truncated file succeeds. A lambda does not initialize its interface, and `Files.lines`
ignores interrupts. With `threads=none`, a thread's name stays `main` after `setName`.

## Cause

Enums are shared by all nodes, because the JDK caches their constants in the `Class`. A loop that counts and yields has the
same shape as a busy wait with a back-off. The other cases are gaps in single replacements.

## Fix

None. Making every write of an enum's initializer an escape was tried, and refused Ratis for a harmless cache. The other
cases had no attempt.
