# Requests with many short headers exhausted the heap

- State: fixed
- Found by: an independent model tester
- Test: `HttpConnectionTest.limitsHeaderCount`

## Symptom

1,020 connections without the token each sent 2,600 short headers. The node ran out of memory.

## Cause

The limits counted the bytes of a request, but a decoded header takes far more memory.

## Fix

A request with more than 100 headers gets 400.
