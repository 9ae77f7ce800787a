# `--snapshot-bytes` changed the number of chunks in silence

- State: fixed
- Found by: an independent tester
- Test: `ReplayIT.findingWithAnotherNumberOfChunksIsNoPass`

## Symptom

A finding with one chunk replayed as a pass at 2 GB, on the faulty library.

## Cause

The adapter limited the chunk to the library's 16 MiB, so the transfer had 120 chunks.

## Fix

`replay` applies the target's declared limit and names the new count. A finding that then shows no violation is inconclusive.
