# The library's storage

## Problem

The library is the checker's known-good reference, so any alarm on it must be the checker's fault.
It has to be correct under the strictest disk model (`torn`: garbage in unsynced ranges, directory
changes that persist in any order), after a process kill followed by a power loss, and after a
failed sync. It also has to look like a production library, or real bugs have nowhere to live.

The options below were compared by reasoning about crash states, not by building each, unless a
figure is given.

## Telling a torn tail from damage

Recovery must cut a torn batch and must stop on damage to synced data. Both look like a bad checksum.

| Option | Outcome |
|---|---|
| Any bad record ends the log | Drops acknowledged entries silently (NATS #7549). Now the mutant `mid-log-damage-treated-as-tail` |
| A bad record followed by a good one is damage | Wrong: a power loss can keep a later sector of one batch and lose an earlier one (etcd #6378). The node would never restart |
| A torn record contains an all-zero sector, as in etcd | Fails under `torn`, where lost ranges hold garbage |
| Save the durable offset in a second file | A second sync for every batch |
| **Each record holds the offset that was synced when it was written** | Chosen. 4 bytes a record and no extra sync. A good record whose synced offset is past the bad one proves damage |

Each record also holds its own offset, so the search for a later good record costs one integer
comparison a byte. The last synced batch stays ambiguous; no scheme without an extra sync can
decide it.

## Recovery copies the last segment

After a process kill the last batch can be readable and not durable. The first design synced the
last segment at recovery. That is not enough after a failed sync: Linux marks the lost pages clean,
keeps serving them, and reports the next sync as successful (Rebello et al., "Can Applications
Recover from fsync Failures?"). The node would stop, restart, read the batch, acknowledge it and
lose it at the next power loss.

Rewriting the last batch in place fixes that, but recovery cannot know whether the batch was
acknowledged, and under `torn` an unsynced overwrite can destroy it even when the bytes are equal.
So recovery writes the intact records to a temporary file and renames it over the segment. This costs
at most one segment of I/O at each start, and removes the torn tail in the same step.

The copy had a flaw of its own, found by the `corrupt` model in 31 of 11,641 runs. The copied records
kept their old synced offsets, so damage to the last of them still passed for a torn write, although
the whole file had been synced before its rename. A marker record at the end of the copy would not
survive a zeroed last sector. Starting a new segment after each recovery leaves a window before that
segment exists. So the header now holds the size at the rename, and a truncation below that size
replaces the file instead of shortening it.

## Deletions

Under `portable`, unsynced deletions persist in any order, so deleting three old segments can leave
a hole. Either recovery tolerates holes below the snapshot, or each deletion is followed by a
directory sync. The library syncs: segments are large and deletions rare, and "the segments are
always contiguous" is an invariant that recovery can check. The tolerant design is kept as
`mutants/legal/log-gap-covered-by-snapshot.patch`.

## Snapshot layout

Snapshot bytes dominate the checker's CPU time, so the layout minimises passes over them.

| Layout | Checksum passes: write, send, receive, restore | Drawback |
|---|---|---|
| One checksum for the file | 1, 1, 1, 1 | The state machine sees damaged bytes before the end reveals them |
| A checksum in front of each block | 1, 1, 0, 1 | Blocks are not page-aligned, and need a copy or a second write call |
| **Data first, block checksums in a footer** | 1, 1, 0, 1 | The table stays in memory: 4 bytes a block |

The receiver stores the sender's checksum unverified, because the wire codec has its own and the
restore verifies the block. The sender does verify: otherwise a damaged file would stop each
receiver in turn instead of the one node that holds it.

One chunk is in flight at a time. A window would be faster on long links, but on a network that
reorders it rereads and resends whole chunks.

## Steps

Every storage job is a list of steps, each one executor task (`TaskQueue`). Jobs on one queue keep
their order, which gives three orderings without further state: a term is durable before its
entries are written, a truncation precedes the entries that replace it, and a snapshot is captured at
exactly the last queued index.

A durability notice is tied to its write, not to an index and term, and a truncation lowers every
write in flight. An entry can be removed and appended again while its first write is pending, so
matching on index and term would vouch for a copy that is about to be truncated (etcd's
`rawnode.go` describes the same race).
