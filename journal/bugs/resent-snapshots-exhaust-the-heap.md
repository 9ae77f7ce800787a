# A Ratis leader that keeps resending its snapshot exhausts a worker's heap

- State: open
- Found by: [a night on 496 workers](../where-the-time-goes.md)
- Test: `RetainedChunksIT.resentSnapshotsExhaustTheHeapBecauseOfOpenBug`

## Symptom

Four of 792,529 runs exhausted a heap of 1,985 MiB on each of three workers, and became errors. All were full-size, with `use_grpc: true`. A night with an error is no pass.

## Cause

Heap dumps of the four replays each hold 68 to 87 copies of the snapshot of 20 MB. In a sample of 40 chunks from each, Ratis's own timeout tasks keep the requests,
through `StreamObserverWithTimeout`. So a leader sends the snapshot dozens of times within one timeout. Why it resends was not traced.

## Fix

None yet. The memory is the library's, so the checker cannot free it. Without `network.bandwidth`, a link carries 20 MB in one delay; a default limit
would bound the copies, but would change every full-size trace. A larger heap was not tried.
