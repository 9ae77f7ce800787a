# The ledger's leader can read a damaged number or text before a page check stops it

- State: fixed
- Found by: a review of the ledger's checksums
- Test: `DamagedStateTest.transactionOnDamagedTextOrNumberFails`, `readOfDamagedWriteAheadLogFails`, `exceptionOfWorkIsReplacedOnlyIfItReadDamage`, `installFindsDamageOfReceivedFile`

## Symptom

A bit of a number or text column flipped in the leader's `state/ledger.db`, in a page that SQLite had not cached. A transaction read the wrong value without an error, and could act on it.

## Cause

Only blobs had a checksum that each read verified. `DatabaseFile` verifies a page before a checkpoint overwrites it, in a snapshot, and in the background, but not when SQLite reads it: the driver has no hook into SQLite's I/O.

## Fix

Each replica keeps a second copy, `state/mirror.db`. `MirrorDatabase` repeats every statement on it, on another thread, and both copies sum the checksums of all that their statements return.
The sums are compared before a transaction's value or exception is returned, before its command is proposed, before a follower commits, and before a file is deleted.
A difference stops the replica, and its restart rebuilds both files. Only the same damage to both files goes unseen by this comparison.

An installed snapshot was also taken as intact when it was read back from the disk. It is now compared with the checksum of the received bytes.

| Rejected | Why |
|---|---|
| The tables in memory | One night's rows have 445 MB, so a week's would need 3 GB beside the heap. The prototype's snapshots paused a node for 2.6 s at 282 MB |
| A checksum of each row | A damaged index or a damaged column in a condition hides the row, so no read verifies it |
| SQLite's checksum VFS | The driver's native library lacks it |
| Verifying all pages after each transaction | It reads the whole ledger in every cycle |

## Cost

A replica needs the disk space of `ledger.db` once more, 64 MiB more page cache, and SQLite's CPU time twice, on a second thread. No format changes.

`benchmarks/fleet-load --workers 2000 --task-millis 2000 --tasks 70000 --faults kill-leader --interval 25` ran once on each version. The coordinators and the generators saturated four cores of a busy machine.

| | Before | After |
|---|---|---|
| Tasks a second, over the whole run | 587 | 545 |
| Disk of a member at the end | 205 to 230 MiB | 285 to 289 MiB |
| The mirror's share of the leader's CPU time, in the first minute | | 3% |

Both audits were clean. With 10,000 workers, both versions overloaded those cores. In 230 s, the old one stored 25,947 results, and the new one 4,800 and 40,003, so these runs show no cost or gain.
