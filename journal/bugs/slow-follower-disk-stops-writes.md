# A follower with a slow disk repeatedly stops all writes

- State: fixed
- Found by: an independent model tester
- Test: `BacklogTest.followerThatIsSlowerThanTheWritesStopsNone`

## Symptom

Each sync of one of three voters took 1 s, under 170 puts of 64 KB a second and a heap of 256 MiB.
Every write got 503 in 44 of 70 seconds, for up to 14 s in a row. No write was lost.

## Cause

A leader paced proposals by the progress of a peer for which it kept `maxBacklogBytes` of entries. The syncs of an install earned no credit.

## Fix

The leader [sends such entries from its segment files](../catch-up-from-disk.md), and paces nothing.
