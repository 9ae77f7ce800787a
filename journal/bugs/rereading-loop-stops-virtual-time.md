# A thread that rereads a file until a deadline stops virtual time

- State: fixed
- Found by: a benchmark
- Test: `LongLoopTest.loopThatEndsPasses`

## Symptom

Six runs of a night on Ratis were inconclusive after as few as 429 events and half a minute: "a loop in GrpcLogAppender.run neither ended nor repeated its state".

## Cause

That loop spins until a heartbeat is due. While the leader cannot load its latest snapshot, each iteration tries again, and reads a file.
A read counted as progress of the thread, so it was never suspended. It takes no virtual time, so the heartbeat never became due.

## Fix

Once a node has opened one file 64 times without changing its disk, its reads are no progress. The thread is then [slowed like any loop](../long-loops.md).
Four of the six runs now pass, and two go on to a violation. A delay inside the call was not built: the disk has resolved the path by then.
