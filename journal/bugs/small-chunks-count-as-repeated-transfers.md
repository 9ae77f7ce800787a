# One transfer in small chunks counts as 300 transfers

- State: fixed
- Found by: a tester of the simulator's limits
- Test: `TransferPacerTest.transferInSmallerChunksThanTheSettingIsNoRepetition`, `transferFromMemoryIsNoRepetition` and `endlessTransfersAreAStallAfterTheBaseTimeoutAndTheBacklog`

## Symptom

A correct library sent 20 MB in chunks of 8 KiB, with `snapshot.chunk_bytes: 4MiB`. It got `no-progress` "within 300 transfers of a snapshot" during its first transfer. Release 0.5.0 passed it.

## Cause

A payload is opaque, so each chunk counted as `snapshot.chunk_bytes`, which is only an upper bound. `TransferPacer` slowed the transfer down and counted it 600 times.
`WorkBudget` charged the same estimate. The limit of 300 transfers also ignored a slow disk's backlog.

## Fix

`ChunkMeter` compares a node's chunks with the bytes that its reads return. The pacer counts a chunk only while those bytes cover the estimate, so it counts at most one chunk more than was read.
That replaces its cap by the declared `maxChunkBytes`, and also holds for one message per small file. The budget charges at most 64 KiB for a chunk that the reads show to be smaller.
The limit now waits for the backlog too.

A snapshot that is sent from memory is no longer paced. The budget charged its chunks by the setting until [a later fix](small-chunks-from-memory-count-as-a-livelock.md).
