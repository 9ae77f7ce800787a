# A lagging peer catches up from the leader's disk

## Problem

The log is in memory, and a peer that installs a snapshot needs the entries that were written during its transfer. Release 0.4.0
kept those in memory, and paced proposals once they reached `maxBacklogBytes`. So one slow follower slowed a healthy majority.
With syncs of 1 s on one of three voters, every write got 503 in 44 of 70 seconds
([the bug](bugs/slow-follower-disk-stops-writes.md)). The fleet's ledger is to run on this library, and cannot afford that.

## Options

| Option | Outcome |
|---|---|
| Drop the entries at the memory limit | Tried. A slow follower needed one snapshot after another |
| Stop pacing for a peer that compaction has overtaken | Tried. A disk that was slow for half a second caused seven installs in the next five |
| A minimum rate | Not tried. With twice the memory, it would admit about 10 of 170 writes a second |
| A separate transfer mode with one batch in flight, like the snapshot's | Not built. On a slow link it is slower than the pipeline that carries the writes, so the peer would never catch up |
| **Keep the segment files, and read the entries back into the normal pipeline** | Chosen |

The first three share a wrong premise: that memory is the only place for these entries. They are committed, and already on disk.

## Design

- Compaction has two bases. Entries leave memory by `retainedEntries` alone. Segments are deleted through the highest index that
  no peer needs. `SpilledEntries` holds only the terms and sizes in between, so heartbeats and probes need no read.
- `EntryLoader` reads on the log executor, where the segments' offsets live. So a read is ordered with every deletion, and needs no
  lock. It waits behind the leader's own sync, so it takes a quarter of a backlog at once, and not one request.
- A read that ends after the leader stepped down is discarded. It would otherwise be sent under the new term.
- A damaged record stops the leader, as a damaged snapshot block does.
- The budget is 64 backlogs. A peer that is faster than the writes needs less than about one snapshot of entries, and the default of
  4 GiB is twice the snapshots of 2 GB that the library is meant for. The entry count has a limit too, because a segment keeps up to 8 bytes of
  memory for each entry. A setting of its own would have changed the constructor of `RaftSettings`.

## Costs

- A leader needs up to 4 GiB more disk, and reads those segments once if it restarts meanwhile.
- A follower that is always slower than the writes never catches up. Before, the writes were slowed to half its rate.
- Every lagging peer takes the disk path, and not only one past a large limit. That was a choice: the checker's runs exercise it.
