# A client that does not read its 417 responses exhausts the heap

- State: fixed
- Found by: an independent model tester
- Test: `HttpConnectionTest.ordersRefusalsAndNeverExecutesTheirBodies`, `checksTokenBeforeExpectationAndSize`

## Symptom

One connection without a token ended the node. The body of a refused request was also executed as a request.

## Cause

Netty's aggregator answered 417 before the token check and outside the queue, and reset the decoder.

## Fix

The aggregator is deleted. Every refusal is an ordinary response, and ends the connection unless the body can be skipped.
