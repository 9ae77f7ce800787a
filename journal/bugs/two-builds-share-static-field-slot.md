# A codec with a static field is an escape during an upgrade

- State: fixed
- Found by: a change to the codec of `raft`
- Test: `TwoBuildsTest`

## Symptom

With `--upgrade-from`, a run ended with "MessageCodec$$StaticFields cannot be cast to MessageCodec$$StaticFields".

## Cause

The receiver's task encodes a message with the sender's build. Each class loader numbers its classes from 1, so two classes had one slot in the incarnation's table.

## Fix

The table checks the class in a slot, and keeps a second class in a map. Numbers for the whole JVM were rejected, because every table would grow with each build that a worker loads.
