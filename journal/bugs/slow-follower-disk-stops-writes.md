# A follower with a slow disk repeatedly stops all writes

- State: open
- Found by: an independent model tester
- Test: `known-bugs/slow-follower-disk-stops-writes/repro`

## Symptom

Each sync of one of three voters took 1 s, under 170 puts of 64 KB a second and a heap of 256 MiB.
Every write got 503 in 44 of 70 seconds, for up to 14 s in a row. No write was lost.

## Cause

A leader paces proposals by the progress of a peer for which it keeps `maxBacklogBytes` of entries. The syncs of an install earn no credit.

## Fix

An attempt dropped those entries instead of pacing. A slow follower then needed one snapshot after another
(`BacklogTest.followerCatchesUpIfBacklogFillsDuringFirstChunk`).

A second attempt stopped pacing for a peer that compaction had overtaken while it answered, until it had caught up. The repro then passed.
But a follower whose disk was slow for only half a second installed seven snapshots in the next five
(`BacklogTest.followerCatchesUpAfterItsLogWasSlow`), and three other cases of catching up failed. It was undone.

With bounded memory, a follower that is slower than the writes either slows them or never catches up. The leader cannot tell
a slow period from a slow disk. A minimum rate was not tried: with twice the memory, it would admit about 10 of those 170 puts a second.
Stopping the slow member ends the refusals.
