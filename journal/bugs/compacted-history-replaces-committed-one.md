# One abandoned disk silently replaces the committed history of the others

- State: fixed
- Found by: an independent model tester
- Test: `ConflictingHistoryTest.atMostOneHistoryServes`, the cases without retained entries

## Symptom

All three disks rolled back, and the group committed `c`. One node returned on its abandoned disk, whose history `b` was longer and
compacted. It won the election, and the other two installed its snapshot. All three served `b`, confirmed, without an error.
`export` of the three directories also chose `b` without an error.

Of 96 scripted cases that varied restarts, snapshots and the longer history, the export chose the abandoned disk in 20, and the group served it in 3.

## Cause

A snapshot kept only its last term. Nothing could compare a committed entry with a history that had compacted its index.

## Fix

A snapshot records where each of its terms starts; its file has version 2. A follower compares its commit index with them
before an install, and so does an export. Both counts are now 0.

Release 0.5.0 kept only the last 256 terms, and saw an earlier conflict only if the terms descended. Now all are kept, at 16 bytes each, and only a transfer's first chunk carries them.
That message holds a million with the default chunk size. The terms that an earlier release dropped cannot be recovered, and `cluster export` warns if it needs one.
Stopping a follower there would stop healthy upgrades.

An entry that a node does not know is committed is still overwritten: the node cannot tell it from an uncommitted one.
