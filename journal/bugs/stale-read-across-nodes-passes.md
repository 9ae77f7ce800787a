# Without `step`, a read that missed another node's reply passed

- State: fixed
- Found by: a benchmark
- Test: `CausalReadTest`

## Symptom

A acknowledges a write and sends a message to C. C then accepts a read, and answers it without the write.

## Cause

A read was compared only with the replies of its own node.

## Fix

A read is also compared with each peer's replies before the last message from that peer. The cost is one map entry for each
message that precedes a read. [Longer chains of messages](stale-read-after-message-chain-passes.md) are not followed. Without any chain, the trace does not say which came
first.
