# How the simulated disk stores bytes

## Problem

A run writes tens of 20 MB snapshots and tens of thousands of 50-byte synced appends, and any call may need a fork of
the disk. The floor is one memory copy for each byte: 1.0-1.7 ms for 20 MB here.

Figures come from `DiskBenchmark` on one pinned core of a shared AMD EPYC machine at load 10-20, OpenJDK 17, 1 GiB heap.
Variants ran alternately, three times; each cell lists the three medians. The machine was noisy, so differences below
about 1.5 times mean little.

## Representation

| Option | Small append and sync | Verdict |
|---|---|---|
| Copy the file at a fork | cheap | 1 ms or more for each fork; not built |
| Copy-on-write table of 4 KiB pages | copies a page, and the table (about 3 µs for 20 MB), after each sync | The starting design; not built |
| Persistent treap of extents over append-only pages | 0.23, 0.18, 0.21 µs; preallocated 0.35, 0.34, 0.43 µs | Measured by disabling the fast path in `Content.addExtent` |
| The same, with the newest extent kept outside the tree | 0.08, 0.10, 0.05 µs; preallocated 0.13, 0.14, 0.13 µs | Chosen |

Bytes below a page's fill position never change, so nothing is ever copied on write. Each unsynced write keeps the whole
file version after it, which costs two small objects. A crash image is then a few range splices between versions, and
"each sector holds its synced version or a later one" is true by construction.

Pages start at 256 bytes and double, so that small files stay small. From 64 KiB on they are 256 KiB, below G1's
humongous threshold. A dense file of 2,306,867,200 bytes read back with the same CRC32C in a 2,700 MB heap; its 26 listed
images took 95 ms in all, in a cold JVM.

## Fingerprints

| Option | Cost or flaw |
|---|---|
| Hash all bytes | 2.5 ms for 20 MB (komihash), twice the cost of writing them |
| Hash the list of writes | The same bytes reached by two losses get different hashes, so repeats are probed again |
| Sum of `f(end) - f(start)` over extents | Chosen: inner terms cancel, so the hash ignores how extents were split |

Subtree sums also give the hash of any range in logarithmic time, which is what a read set needs. Hashing is lazy, so
writes pay nothing. For a small page, `f` hashes the real bytes. For a bulk page it hashes an identity and 32 bytes at
each end.

The first idea for that identity was the starting image's fingerprint plus a counter. It is unsound: a crash that loses
everything restarts from an equal image, and the next incarnation would reuse identities for different bytes. The identity
now includes the crash history. Two disks started from the same image object, such as two nodes' empty disks, still share
identities and differ only by the samples, hence the rule to compare fingerprints within one node and run.

## Page pool

Milliseconds for each 20 MB, with five disks each replacing a snapshot six times and a 256 MiB pool:

| Option | Serial collector | G1 |
|---|---|---|
| Floor: copy into existing arrays | 1.70, 1.08, 1.35 | 1.08, 0.99, 1.01 |
| No pool | 2.28, 1.87, 3.16 | 2.65, 3.42, 3.18 |
| Pool released at the end of the run | 1.75, 1.48, 2.00 | 2.95, 3.48, 3.31 |
| Pool swept after each snapshot | 1.74, 1.03, 1.53 | 1.36, 1.13, 1.96 |

We expected a release at the end of the run to be enough. It gains nothing under G1: a run writes 600 MB, so most pages
overflow a pool that fits the heap, while the pool pins dead snapshots. Sweeping (`releaseAllExcept`) recycles deleted
files during the run and comes close to the floor. Reference counts would need a release call for every captured state,
and one missed call would be a leak or a wrong read; with a sweep, a stale page throws instead.

The pool is optional because its user must know every image that is still needed. It saves 1 to 2 ms a snapshot.
