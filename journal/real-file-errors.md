# File errors and file calls that match the JDK

## Problem

Three wrong verdicts came from the simulated disk:

- `ENOSPC` stored half of a write, advanced the buffer, and threw. A library that repeats the failed write is correct on Linux, and failed here.
- Every error was a `FileSystemException` whose message began with a path. A handler that compares the message never ran.
- Damage spared a file's last batch only at the moment of the damage. A later truncation made the damaged record the last.

The differential tests compared only exception classes, and injected no errors.

## Errors

`RealErrorCheck` now makes the same calls on the simulated disk and on real ext4: with no error, on a full file system, and
under `strace --inject`. `FileApiTest` calls every public method of the file API on both. Siblings fixed with them:

| Sibling | Found by |
|---|---|
| `setLength` and `map` could fail with `ENOSPC`, although a hole takes no space | Reading |
| `Files.copy` left its incomplete target, and dropped permissions | Reading |
| Transfers repeated short writes, and threw after progress; the JDK returns the count | Reading the JDK |
| A failed rename named one path; `java.io` threw `java.nio` exceptions | Reading |
| Renaming a file over its own ancestor gives "Directory not empty" | The test, once it compared messages |
| An interrupt did not close a channel | A documented limit |

Options for when a write needs space:

| Option | Verdict |
|---|---|
| Only when it needs a new 4 KiB block, exactly as on ext4 | Not built. Many files of small runs never reach a second block, so their handlers would not run |
| When it starts at or beyond the end, or in a hole | Chosen |
| Always | True of btrfs, so it holds under `portable` |

An extension stays a write of the last byte, and did not become a truncation: stored findings address faults by call kind and occurrence.

JDK 17 and 25 differ in two of the compared errors, that of `Files.copy` and that of an unaligned direct buffer. A trace must not
depend on the JDK, so the simulation follows 17. On 17.0.15, direct I/O from a heap buffer breaks a later, larger read or write of that thread
with a `NullPointerException`. That is not simulated.

## Damage

| Option | Verdict |
|---|---|
| `raft` rewrites a segment at each truncation | Rejected: every other log would still be blamed |
| Excuse the node | Rejected: the entry is then really lost, and every later rule needs the excuse |
| Track every batch, and undo only damage in the new last one | More state at each sync, for a rare case |
| Undo a file's damage when it is truncated, or overwritten at or before the spared batch | Chosen. It equals a run without the damage, or one with a transient bad read |

Its sibling: after a failed sync or a preallocation the last batch is zeros, and proves nothing about the one before it.

## Links, segments and asynchronous channels

Half of a move between directories used to leave two copies of the file. With hard links it leaves two names of one file, and the
special case is gone. Read sets record a file under one path, so they also record which paths share a file.

A mapped segment is a view of a mapped buffer, which reuses its crash semantics. Only closeable arenas get a cleanup action: that of an
automatic arena would run on the collector's thread, and the global arena would drop it and let the buffer be freed.

A threaded target has its own copy of `Future`. Its asynchronous calls are rewritten to the overloads with a handler, which completes such a future.
Completing the operation inline was rejected, because it hides a `force` that does not wait for its write.
