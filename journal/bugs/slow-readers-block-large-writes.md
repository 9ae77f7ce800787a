# Clients that read no responses blocked every large write

- State: fixed
- Found by: an independent model tester
- Test: `HttpConnectionTest.unreadResponseLosesPermitOnlyWhileAnotherRequestWaits`

## Symptom

70 connections pipelined large requests without reading. Other clients' large writes got 503 or 504.

## Cause

A request kept its memory reservation until its response was written, for up to 120 s. Only a stalled upload lost it earlier.

## Fix

While another request waits, the server closes a connection with a reservation whose response has been blocked for a whole check interval.
