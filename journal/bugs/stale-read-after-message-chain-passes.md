# Without `step`, a stale read passes if only a chain of messages orders it

- State: open
- Found by: a code review
- Test: `known-bugs/stale-read-after-message-chain-passes/repro`

## Symptom

A acknowledges a write and sends a message to B, which then sends one to C. C accepts a read, and answers it without the write.
The trace passes.

## Cause

A read is compared only with the replies of its own node and of the senders of its messages.

## Fix

None was tried. The validator reads one node at a time, so each further link needs another pass. An exact answer needs a merge of
all nodes by their messages.
