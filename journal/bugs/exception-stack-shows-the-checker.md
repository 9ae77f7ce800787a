# Without sockets, an exception's stack has the checker's frames

- State: open
- Found by: reading, after [a related bug](thread-stack-shows-the-checker.md)
- Test: none yet

## Symptom

None has been seen. A library that stores an exception's frames, or loops over them, could have different traces in a search and a replay.
The campaign would report that as an error, and never as a pass.

## Cause

Only `SocketRewriter` redirects the methods of `Throwable` to `PortableStackTraces`.

## Fix

None yet. Every target needs that redirection. The filter must then also cut the frames below a task of an executor.
