# Any event keeps a busy loop across threads at full speed

- State: fixed
- Found by: a profile of 204 runs of Ratis, one of which had 200 events and took 34 CPU seconds
- Test: `LongLoopTest.loopThatEndsPasses`, with `writeWhileWorkersRestart`

## Symptom

If threads keep starting or waking each other, 5 ms of virtual time can take 18 s.

## Cause

The delay of such a loop belonged to the whole node, and an event of any other thread reset it.

## Fix

The delay belongs to the chain of handoffs, which only its own events end. See [the options](../cost-of-a-run.md#busy-loops).
