# Mechanical mutants

## Problem

Written mutants share their authors' idea of a bug. Mechanical ones do not, so each survivor asks
whether the checker cannot see something. Current figures are in `docs/mutation-testing.md`; they
were measured at a83da3c.

## The driver

| Option | Result |
|---|---|
| PIT's Maven plugin with a test that runs a campaign | Not tried: the simulator loads and rewrites the library from a jar, so a jar for each mutant is simpler |
| One `crashpoint check` for each mutant | About 10 CPU seconds for a quick hit, mostly JVM start, shrinking and confirmation |
| One JVM, a mutant on each thread | Fast, but wrong: four mutants ended in `OutOfMemoryError` together, and it could not be told whose fault that was |
| One JVM for each core, mutants one after another (chosen) | 800 mutants with up to 250 runs in 7 minutes on 8 cores. Those four then passed; two others exhaust the heap alone |

PIT is used only as a mutation engine. It cannot remove a sync that is a method reference in a list
of steps, so sync removals are source patches. The driver does not shrink or confirm a violation.

## What the survivors changed

The guess was that survivors would point at weak safety rules. None did: every survivor that could
do harm lacked a schedule or a liveness check, and no rule in `model/` changed.

1. **A library that never answers a read passed**, and so did **a node that never ends its catch-up**
   after a lost disk. The end of a run required one saved write, applied everywhere, and a node
   that abstains still applies. It now also requires an answered read, and a write that is saved
   while a minority of the other voters is isolated. This caught 9 mutants that had passed 100
   runs: 2 for the read and 7 for the quorum. The good library stayed quiet in 2,500 runs that each
   lose a disk. On MicroRaft 0.9 the read check fired in 1 of 600 runs: the leader had commit index
   91, stayed at applied index 88, and failed every read.
   Those 2,500 runs were too few: the quorum check later raised false alarms on slow disks, because
   it did not let a lagging voter empty its queue (fixed in 2488cce and 8844f5b).
2. **Rollback detection could be deleted.** No generated schedule restores an older copy of a disk.
   `older-copy.yaml` catches 4 such mutants. It stays a script, because the library documents
   rollbacks that it cannot detect after a lost message, so a generated one would raise alarms
   that are known limits.
3. **An interrupted transfer.** A follower that never replaces a partial snapshot with a newer one
   from the same leader is stuck for good, and passed 3,850 default runs. `interrupted-transfer.yaml`
   catches it in 16 of 16. Two generator episodes were tried, each in 15% of the installs:

   | Episode | Found |
   |---|---|
   | Wait a random time, isolate the node, take a newer snapshot | 1 of 3 seeds in 2,000 runs; the wait rarely ends inside the transfer |
   | Stall the node's disk first, which holds the transfer open | 5 of 5 seeds, in 60 to 957 runs; no alarm in 2,500 runs of the good library |

   The second landed in a45854f, after the manual's table was measured. With the other changes up to
   that commit, it found the mutant in 2 of 3 seeds (505 and 616 runs; one missed in 2,500).

## Left alone

- A snapshot that never completes is no violation, because an adapter may ignore a request for one.
  Required situations catch it.
- The simulated data directory has no parent, so its three syncs are dead code there.
- Leaks of files and descriptors are outside the promises.
