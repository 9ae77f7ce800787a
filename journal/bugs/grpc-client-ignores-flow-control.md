# The simulated gRPC client ignores flow control

- State: open
- Found by: [a review of findings](../findings-read-ratis.md)
- Test: `SimulatedClientCallTest.deliversOnlyRequestedReplies`

## Symptom

A client gets replies that it has not requested. No false finding is traced to this, but the same flaw on the server's side caused one.
Two of ten sampled Ratis findings were false. Their causes were fixed, and no new sample was read.

## Cause

`SimulatedClientCall.request` does nothing. The sources of `ratis-grpc` 3.3.1 never turn automatic flow control off, so an open call requests
every reply. A cancelled call can still get queued replies that gRPC may discard.

## Fix

None; the test is expected to fail. Which replies gRPC's Netty transport discards at a cancellation was not measured. Discarding more than
it does would hide real bugs.
