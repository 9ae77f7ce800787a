# Chunks that are sent from memory can have an unknown size

- State: open
- Found by: a model reviewer of the pacer, by reading
- Test: `TransferPacerTest.repeatedCopiesFromMemoryAreNotPacedBecauseOfOpenBug`

## Symptom

Neither has been seen in a run of a real library.

- A livelock that copies a large chunk from memory for each message, and keeps the copies, is not paced. It can exhaust the heap, which is an error instead of `no-progress`.
- A payload that is an offset into the whole state, or holds a JDK object such as a map, is charged by `snapshot.chunk_bytes`. One transfer in chunks that are several hundred times smaller then counts as a livelock.

## Cause

A payload is opaque. What it refers to bounds its size only from above, and pacing by an upper bound [blamed a correct library](small-chunks-count-as-repeated-transfers.md).

## Fix

None. [The upper bound](small-chunks-from-memory-count-as-a-livelock.md) covers payloads that hold only their own bytes. The rest needs an adapter that declares each chunk's size.
