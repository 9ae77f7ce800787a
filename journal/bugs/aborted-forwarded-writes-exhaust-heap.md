# Clients that reset their connections exhausted the heap of the followers

- State: fixed
- Found by: an independent model tester
- Test: `HttpConnectionTest.abortedRequestKeepsPermitUntilItIsAnswered`, `abortedRequestCountsAsConnectionUntilItIsAnswered`

## Symptom

On slow disks, 120 clients reset their connections after 100 ms and repeated their large writes. Both followers ran out of memory.

## Cause

A closed connection left the limits at once, while its request still waited to be forwarded.

## Fix

A request keeps its reservation, and counts as a connection, until it is answered. That is at most 10 s for a key.
