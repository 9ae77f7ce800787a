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
(`BacklogTest.followerCatchesUpIfBacklogFillsDuringFirstChunk`). A minimum rate, which needs a larger memory bound, was not tried.
Stopping the slow member ends the refusals.
