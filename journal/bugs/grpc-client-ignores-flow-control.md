# The simulated gRPC client ignores flow control

- State: fixed
- Found by: [a review of findings](../findings-read-ratis.md)
- Test: `SimulatedClientCallTest.deliversOnlyRequestedReplies`, `SimulatedClientCallTest.failureDiscardsUnrequestedReplies`

## Symptom

A client gets replies that it has not requested. No false finding is traced to this, but the same flaw on the server's side caused one.
Two of ten sampled Ratis findings were false. Their causes were fixed, and no new sample was read.

## Cause

`SimulatedClientCall.request` did nothing. The sources of `ratis-grpc` 3.3.1 never turn automatic flow control off.

## Fix

A reply waits for `request`, and a successful end waits for the replies. A failed or cancelled call discards the replies that its
pending callbacks do not request. In gRPC those requests race with the failure. Which replies its Netty transport discards was not
measured, so the simulation takes the order with more deliveries.
