# An access to a mapping beyond its truncated file succeeds

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.accessBeyondTheEndOfAMappedFileFaults`, and `returnsResultOfRareCall` with `copyTruncatedMapping`

## Symptom

A library that truncated a file and then used its old mapping passed. On Linux it gets `SIGBUS`, which the JVM turns into an `InternalError`.

## Cause

A mapping is a direct buffer that keeps its size, and only stores were intercepted.

## Fix

Each load and store of a `ByteBuffer`, and each call that passes one to a checksum, a decoder or a file, checks its range. A heap buffer costs one
field test. While a mapping is truncated, a view of another element type is located by its address, and checked too. `Unsafe` and `VarHandle` stay unchecked.
