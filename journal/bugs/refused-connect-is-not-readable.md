# A refused connect selected only `OP_CONNECT`

- State: fixed
- Found by: an independent model tester
- Test: `RealSocketComparisonTest.programHasResultsOfRealLoopback`

## Symptom

A server that tests `isReadable()` first dies from `NotYetConnectedException` on a real JVM when a peer is down, and passed.

## Cause

The channel masked its ready set by its state. After `POLLERR` or `POLLHUP`, the JDK reports the whole interest set.

## Fix

A channel that has an error, or was never connected, is ready for every operation. The comparison with real loopback also covers three related differences, which are fixed:
`finishConnect` throws after a reset, an operation that is withdrawn during a selection is not reported, and an event of a cancelled key ends the selection.
