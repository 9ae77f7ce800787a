# Which disk states a crash may leave

## Problem

A state that no real disk produces is a false alarm; a real state that the model lacks is a missed bug. The evidence is
the loop-image experiment on ext4, XFS and btrfs [below](#outcomes-on-real-file-systems). It cannot show torn sectors or reordering
inside a drive, so those rules are assumptions, not measurements.

Prior work, as summarised in the survey that preceded the design: ALICE's default model is deliberately weaker than
common file systems; Ferrite formalises ext4's reordering and reports zero tails; Pebble copies the file system at a crash
but never persists an unsynced deletion; SQLite's crash VFS names device properties; Rebello et al. (2020) found that a
failed `fsync` marks pages clean.

## One recording for all models

Options: give the running disk a model, or record enough for all and choose at the crash. We chose the second, so that
one run can be probed under `linux` and `portable`, and a finding can be retried under a milder model. The journal keeps
two notions of durability: a committed transaction number for the ordered models, and the list of operations whose
directory was not synced. The price is that the list never shrinks for a library that never syncs directories. It is
capped at 256 operations. The cap can only remove states, so it cannot cause a false alarm.

## An append is not a journal entry

The starting rule put size changes in the journal when they are issued. Row 9 refutes that: write, rename, directory
sync leaves an empty file, although the append came before a committed rename. With delayed allocation the size is
journaled at write-back. So an append may be lost while later operations survive, but it cannot survive without the
earlier ones, and its sync commits those (row 6).

We treat a write into a hole the same way, because it also allocates. This was reasoned, not measured. It means that
under `linux` a sparse preallocated log hides a missing directory sync, while a log preallocated with zeros exposes it
(row 5). `portable` exposes both.

## A lost truncation

| Option for writes after a truncation that is lost | Consequence |
|---|---|
| Lose them all | Misses new records followed by the old tail, the classic truncate-then-append bug |
| Let them land anywhere | A file rewritten with `O_TRUNC` could mix old and new bytes, though the new bytes go to new blocks |
| Let them land only in blocks that the truncation keeps | Chosen for the ordered models; `portable` uses the second |

## States inside a sync

A sync writes a file's pages, and then commits the journal. `checker/disk/measure-ext4` stops between the two with `sync_file_range`,
for seeded programs, and `RecordedStatesTest` requires that `linux` leaves each recorded state. XFS and mapped files were not measured in this way.

| State | Loss |
|---|---|
| New bytes in the old size | `old-size` |
| The old size, with the zeros that a truncation wrote into its block | `zeroed-truncation` |
| Those with a shorter journal, in several files, or with a size whose blocks are not allocated yet | `random-commit` |
| A rename that follows an append is lost after the file's `fdatasync`, since an earlier commit had the new size | Any loss of the journal |

These are new kinds, because a change of `random` or `metadata` would give stored findings other disks. Probes and sweeps list
them wherever they can differ from the other kinds. Part of a truncation's zeros is a torn page, which is not listed: a finding would then
claim to need one, although the whole page shows it too.

## Dependencies under `portable`

With arbitrary subsets of operations, a kept move into a directory whose creation was lost deletes a file that was
durable all along, and two directory moves can form a cycle. No library can defend against that. Each operation therefore
provides and requires keys (a name, an inode's location, a directory's entries), and one linear scan closes a subset.
`renamesNeverLoseADurableFile` fails when the ancestor key or the entries key is removed.

Row 14 (both names) comes from recording a move as two operations. The image gives each name its own copy instead of a
hard link. That differs from a real disk only if the library writes through one name and reads through the other.

## After a failed sync

A correct library stops and recovers. If the restarted process still saw the discarded bytes in the page cache, it would
read them, sync, acknowledge, and lose them at the next power loss. That can happen on Linux, but the only defences are
direct I/O or rewriting the log's tail at each start, and the alarm would be raised against nearly every library.

| Option for a process kill after a failed sync | Consequence |
|---|---|
| Keep the cached bytes | Real, but flags libraries that do what is recommended |
| Offer both images | The same alarms, less often |
| Always evict | Chosen. Also real, and still catches a library that retries the sync and carries on |

The cost is a known blind spot: we do not report the restart-with-warm-cache hazard. A later write to the same 4 KiB
block stores the block again, as write-back would, so a retry bug shows only when that does not repair the loss.

## What `corrupt` spares

Damage in the last synced batch is indistinguishable from a torn tail, which a log must drop silently. Sparing every
file's last batch would also spare whole snapshots, which are synced once. The disk reads no file format, so it uses the
calls: a file synced in one batch and then renamed is complete and can be damaged anywhere. A snapshot written in place
with one sync is never damaged, which is a miss rather than a false alarm.

## Mistakes, and how the tests were checked

- The first version took the spared batch's start from the writes alone. Append, truncate below the append, sync left the
  limit beyond the end of the file, so damage could extend it. Found by rereading; now a test.
- `fsync` after `fdatasync` committed nothing, because the modification time was kept with the pending writes. Likewise.
- The differential test found one difference: listing a path below a regular file must throw `NotDirectoryException`.
- It also showed that JDK 17 and 25 disagree with each other: `Files.copy` on a path below a regular file throws
  `NoSuchFileException` only on 25. The disk follows 17 on both, so seeds replay. The test uses such paths only in calls that
  do not begin with a `stat`.
- We planted 16 bugs in the disk, one at a time. The tests caught 14. The survivors were a write into a hole kept without
  its journal prefix, and a synced truncation left pending; each got a test that catches it.
- One run with another seed and 20 times the tries (2,000 programs of 200 calls against the real file system) passed.

## Outcomes on real file systems

These states were observed by copying a mounted loop image and mounting the copy (Linux 7.3, default mount options).
"Lost" proves that a state is possible; "kept" is one observation. For each row, `MeasuredOutcomesTest` asserts the exact
set of outcomes under `linux` and `portable`. The ext4 and XFS states are in the first, and all are in the second.

| Row | Calls before the power loss | ext4 and XFS | btrfs |
|---|---|---|---|
| 1-3 | Create, write, `fsync` or `fdatasync`, also in a new directory; no directory sync | kept | kept |
| 4 | Sync a temporary file, rename it over the old file | rename lost | rename lost |
| 5 | As 4, then overwrite a log in another directory and `fdatasync` it | log kept, rename lost | both kept |
| 6 | As 5, with an append | both kept | both kept |
| 7 | As 4, then `fsync` the renamed file | kept | kept |
| 8 | As 4, then `fdatasync` the renamed file | ext4: rename lost; XFS: kept | kept |
| 9 | Unsynced data, rename to a new name, directory sync | empty file | empty file |
| 10 | As 9, over an old file | ext4: new data; XFS: empty file | empty file |
| 11 | Delete | file returns | file returns |
| 12 | Delete, then create and sync a sibling | gone | file returns |
| 14 | Move between directories, sync the target directory | moved | both names |
| 16 | Create `a`, then create and sync `b` | `a` is empty | `a` is absent |
| 17 | As 6, but the temporary file was committed earlier | both kept | log kept, rename lost |
| 18 | Rename in one directory, delete in another, sync the second | both kept | deletion kept, rename lost |
| 19 | Rename, then create and sync a sibling | both kept | rename lost |
| 20-21 | As 14, with a sync of the source or of both | moved | moved |
| 22 | Truncate, `fdatasync` | kept | kept |
| 23 | As 5, with `fsync` | both kept | both kept |
