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

On 32 idle cores, release 0.5.0 and commit 840fde93 then ran alternately with 10,000 workers, three times each:
`benchmarks/fleet-load --tasks 110000 --faults kill-leader,pause-leader --interval 20`. That compares all changes since the release, not the mirror alone. All six audits were clean.

| | 0.5.0 | 840fde93 |
|---|---|---|
| Tasks a second; the sleeping workers bound it | 915, 917, 917 | 912, 914, 913 |
| Median answer, ms | 38, 40, 38 | 56, 54, 48 |
| Longest idle time after the leader's kill, s | 2.1, 2.2, 2.0 | 2.2, 2.7, 1.9 |
| After its pause, s | 3.6, 3.6, 3.6 | 3.6, 3.6, 4.2 |
| Until the killed leader is healthy, s | 8.6, 8.7, 8.8 | 11.1, 10.8, 10.7 |
| CPU seconds, with the load generators | 1,450, 1,447, 1,431 | 1,592, 1,556, 1,498 |
| Largest replica at the end, MiB on disk | 318, 310, 314 | 358, 347, 372 |

The same command then compared 0.5.0 with commit 12a0f70a, which has the fixes for slow disks and paused followers. All six audits were clean. In the first pair, other tenants delayed the machine's processors.

| | 0.5.0 | 12a0f70a |
|---|---|---|
| Seconds of the whole command | 226, 225, 224 | 228, 224, 224 |
| Longest idle time after the leader's kill, s | 2.2, 2.3, 1.8 | 2.4, 1.9, 1.9 |
| After its pause, s | 8.2, 3.6, 3.6 | 6.3, 3.6, 4.2 |
| Until the killed leader is healthy, s | 14.6, 8.7, 8.5 | 16.1, 10.6, 10.9 |
| CPU seconds, with the load generators | 1,553, 1,414, 1,423 | 1,639, 1,451, 1,509 |
| Largest replica at the end, MiB on disk | 296, 287, 306 | 391, 357, 374 |
