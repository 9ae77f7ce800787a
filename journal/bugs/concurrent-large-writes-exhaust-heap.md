# Concurrent large requests make the leader run out of heap

- State: fixed
- Found by: an independent model tester
- Test: `MemoryLimitIT.answersLargestRequestOnEachConnection`, `HttpConnectionTest.largeRequestWaitsForPermitOrGets503`

## Symptom

1,000 connections with one compare-and-set of 64 KiB each ended a leader with 512 MiB.

## Cause

Nothing limited the bytes of requests in progress. Netty's decoder also keeps a buffer of its connection's longest line.

## Fix

Each request has its own decoder, and each connection a share of the bytes. A larger request stops reading until it has a permit,
and gets 503 after 10 s. Stalled uploads can thus delay other large requests, but no small one.
