# Idle connections keep their last responses, and the node runs out of heap

- State: fixed
- Found by: an independent model tester
- Test: `HttpConnectionTest.idleConnectionRetainsNoResponse`, `errorResponseTruncatesLongMessage`

## Symptom

About 500 clients each read a 400 response of 390 kB, and kept their connections open. A node with a heap of 256 MiB exited.

## Cause

The fix for [aborted requests](aborted-forwarded-writes-exhaust-heap.md) kept the request's future, and so its response, until the next request.
The response was that large because it quoted the name of a query parameter.

## Fix

The connection keeps a future without a value. An error message has at most 1,000 characters, which also bounds a response that nobody reads.
