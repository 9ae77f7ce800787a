# A few paused uploads block every large write

- State: fixed
- Found by: an independent model tester
- Test: `HttpConnectionTest.pausedUploadsReserveOnlyTheirOwnSize`

## Symptom

With a heap of 256 MiB, 26 paused uploads of 20,000 bytes made every large put fail with 503.

## Cause

Each large request reserved the size of the largest possible one, 320 KiB.

## Fix

An upload reserves its head and twice its `Content-Length`.
A request that pauses inside a long request line has no known size; see [paused-request-lines-block-clients](paused-request-lines-block-clients.md).
