# Mapped files, real writes and failed syncs

## Mapped files

A mapping was a direct buffer whose pages were copied to the file after each `put` on a variable of type
`MappedByteBuffer`. Correct code got `cannot-restart`, because a slice, a `ByteBuffer` variable or a chained put went
unseen, and a copied page overwrote newer channel writes. Intercepting more call shapes cannot fix the kind: the JDK,
`VarHandle` and `Unsafe` also store into buffers.

| Option | Why not, or why |
|---|---|
| Map a real temporary file | Coherent for free, but it writes to the real disk, and a crash image needs a comparison anyway |
| Track every derived buffer in an identity map | Misses buffers that the JDK derives, and grows with each slice |
| The disk compares each mapping with a copy whenever the file matters | Chosen: right however the bytes changed. Intercepted puts only add crash points |

Three details took thought.

- A capture must see pending stores without changing the disk, or observing a run would change it. It applies them to a copy of the inode.
- `force` on a slice needs the slice's offset, and Java has no call for it. `alignmentOffset(0, 1 << 30)` gives the address
  modulo 2^30; inverting one byte and reading it through the slice confirms the candidate.
- Kafka unmaps with `Unsafe.invokeCleaner`, which would free memory that the disk still compares. The library gets a slice,
  which has no cleaner, and the direct, reflective and method-handle routes to `invokeCleaner` are intercepted.

The cost: `verify-target --target kafka --runs 40` took 40.8 s of user time against 42.6 s for the release (one run each,
on a busy machine, with other changes in between). A put still scans its whole buffer, now twice.

The differential test (100 seeds of 150 calls each, for mappings and for `java.io`) found one difference that reading had
missed: a channel read into a read-only buffer throws `IllegalArgumentException`.

## Real writes

Static initializers saw the real file system, so a static `Path` was real. They now get a file system that forwards to
the running node. That needed one provider for all disks, because `Files.move` is atomic only within a provider.

Exempted classes cannot be redirected, because the SQLite driver must extract its native library. Allowing everything
below `java.io.tmpdir` was rejected: a library's data could go there unseen. Only names of native libraries are allowed.
A `SecurityManager` would catch method handles too, but JDK 24 disabled it.

The first `strace` script ran `check`, which timed out on Kafka and needed exceptions for the ledger. It runs
`verify-target` instead, which writes nothing.

## Failed syncs

Rebello et al. (2020) report that ext4, XFS and btrfs all mark the pages clean (we read the abstract). The page cache
belongs to the kernel, so a restart can read bytes that no sync will ever store. Keeping them at every stop was the first
version; it lost the evicted outcome and changed the meaning of stored findings. The fault's `loss` now chooses, and its
default keeps the old meaning.
