# Clients that read no responses blocked every large write

- State: fixed
- Found by: an independent model tester
- Test: `HttpConnectionTest.unreadResponseHoldsNoPermit`

## Symptom

70 connections pipelined large requests without reading. Other clients' large writes got 503 or 504.

## Cause

A request kept its memory reservation until its response was written, for up to 120 s. Only a stalled upload lost it earlier.

## Fix

A complete request frees its memory and its reservation before its response is written.

The first fix closed a connection whose write was blocked for 2 s. That also disconnected steady readers (reported as steady-reader-is-disconnected),
because a full socket becomes writable only after much of its buffer has drained.
