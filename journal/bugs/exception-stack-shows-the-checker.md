# Without sockets, an exception's stack has the checker's frames

- State: fixed
- Found by: reading, after [a related bug](thread-stack-shows-the-checker.md)
- Test: `ThreadStackTest`

## Symptom

None has been seen. A library that stores an exception's frames, or loops over them, could have different traces in a search and a replay.
The campaign would report that as an error, and never as a pass.

## Cause

Only targets with simulated sockets had the methods of `Throwable` redirected to `PortableStackTraces`, and none those of `StackWalker`.

## Fix

Every target has both. The filter also cuts the frames below a task of an executor.
