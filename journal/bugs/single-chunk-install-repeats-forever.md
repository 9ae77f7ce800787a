# A slow install of a one-chunk snapshot repeats while writes continue

- State: fixed
- Found by: an independent model tester
- Test: `BacklogTest.followerCatchesUpIfBacklogFillsDuringFirstChunk`

## Symptom

A follower with slow snapshot syncs installed one snapshot after another, and no write was paced.

## Cause

The leader dropped a transfer that had shown no progress when the backlog was full.
It then ignored the late response to that transfer, so the next one was dropped too.

## Fix

An install or a stored chunk of a dropped transfer counts as progress, and the next transfer is paced. The cost is one more install.

Pacing from the start of each transfer was rejected: a follower with a hung disk would then block writes again and again.
