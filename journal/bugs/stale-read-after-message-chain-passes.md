# Without `step`, a stale read passed if only a chain of messages ordered it

- State: fixed
- Found by: a code review
- Test: `CausalReadTest.rejectsAStaleReadOnlyIfAChainOfMessagesOrdersIt`

## Symptom

A acknowledged a write and sent a message to B, which then sent one to C. C accepted a read, and answered it without the write.
The trace passed.

## Cause

A read was compared only with the replies of its own node and of the senders of its messages.

## Fix

One more read of the trace builds the graph of its messages. The replies are propagated through it, the highest index first, so each
message is followed once. The first guess, that each link needs a pass of its own, was wrong. The graph takes memory for every
send and receipt: a trace of four million passes with a heap of 192 MiB, but not with 128 MiB, which sufficed for 0.3.0.

An id that is sent twice to one node now orders nothing. Before, its second send could make a correct read look stale.
