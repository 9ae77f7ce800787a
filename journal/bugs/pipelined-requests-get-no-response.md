# 17 pipelined requests get no response

- State: fixed
- Found by: an independent model tester
- Test: `HttpConnectionTest.suspendsReadingAndAnswersAllPipelinedRequests`

## Symptom

The connection was closed without a response, although the first put took effect. A 417 could overtake an earlier response.

## Cause

Netty's pipeline decoded all requests at once, and its aggregator answered some by itself.

## Fix

A connection decodes one request, and the next only after the response is written. Reading is suspended meanwhile, so the limit of 16 is deleted.
