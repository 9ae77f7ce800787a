# One transfer in small chunks from memory counts as a livelock

- State: fixed
- Found by: a model reviewer of the work budget, by calculation
- Test: `TransferPacerTest.longTransferFromMemoryInSmallChunksIsNoLivelock` and `onlyAPayloadThatIsKnownToBeSmallIsOverestimated`, `DecodedStreamTest.smallChunkIsNotChargedByTheSetting`

## Symptom

A correct test library sent one snapshot of 16 MB in 16,000 chunks from memory, with `snapshot.chunk_bytes: 16MB`. It got a violation.

## Cause

`WorkBudget` charged each chunk by that setting, unless the sender's [disk reads](small-chunks-count-as-repeated-transfers.md) showed it to be smaller. It charged every decoded chunk of a socket so too.

## Fix

A chunk is also discounted if it is known to be below a sixteenth of the setting. For a socket, the written bytes show that. For a payload, `PayloadSize` adds up all that it refers to.

Discounting every chunk of unknown size was rejected: a livelock that copies a large state for each chunk would run hundreds of times longer.
A payload that refers to the whole state [stays unknown](chunks-from-memory-have-no-known-size.md).
