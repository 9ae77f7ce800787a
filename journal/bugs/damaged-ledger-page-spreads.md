# One flipped bit in the leader's `ledger.db` is served, and then replaces the intact copies

- State: fixed
- Found by: an independent model tester
- Test: `DamagedStateTest`, `DamagedReplicaTest`

## Symptom

A bit of a stored result flipped in the leader's `state/ledger.db`. Downloads failed, the next snapshot sealed the damage under a valid checksum, and replaced coordinators installed it.

## Cause

SQLite's pages have no checksum, and a snapshot copied the file unverified.

## Fix

Damage stops the replica, and its restart rebuilds the file from the Raft log.

| Check | When |
|---|---|
| A CRC-32C of each page, kept in memory and computed from the write-ahead log | Before a checkpoint overwrites the page, in each snapshot, and for 4 MiB every 2 s |
| SQLite's own checksums of the write-ahead log | Before each checkpoint |
| A CRC-32C at the end of each stored blob | At each read |
| `PRAGMA integrity_check` | In a restore, since snapshots of 0.5.0 were unverified |

Checksums of values alone would leave indexes and the other columns unprotected in snapshots. Those of pages alone cannot guard a read, since the driver has no hook into SQLite's I/O.
A [second copy of the tables](leader-reads-damaged-number-or-text.md) guards the reads.

## Cost

A checkpoint reads the write-ahead log and the pages that it replaces. The checksums take 1 MiB of heap for each GiB.
The ledger's snapshot has format version 2, which 0.5.0 refuses. Opening one of version 1 rewrites its blobs. Commands are unchanged.
