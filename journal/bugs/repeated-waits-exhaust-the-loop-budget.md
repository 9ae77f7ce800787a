# A stall beside a busy wait that recurs is inconclusive

- State: fixed
- Found by: a benchmark
- Test: `LongLoopTest.failureThatASlowedLoopCannotExplainIsAViolation`, `LongLoopTest.loopThatEndsPasses`

## Symptom

A night on Ratis had 35 inconclusive runs, 28 of them in the profile `multi-region`. Those that were replayed had a stall, "but a loop in GrpcLogAppender.run neither ended nor repeated its state".

## Cause

The loop did end, 151 times in one run, and each time after 130 ms: it spins until a heartbeat is due. With shorter timeouts it ends before it counts as slow.
At processor speed each of these waits cost 463 million units, and all [trials](../long-loops.md) of one loop share a budget of 2,000 million.

## Fix

A trial that ends as a wait, and not by its own computation, gets its cost back. That method's loops then get no trial until they last twice as long.
A loop that exhausts the budget by itself is still inconclusive.
