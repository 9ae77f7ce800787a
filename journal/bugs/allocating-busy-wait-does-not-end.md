# A short busy wait that allocates did not end

- State: fixed
- Found by: an independent model tester
- Test: `SchedulingTest.busyWaitNeedsFewIterations`

## Symptom

A workload that polled a queue for 100 ms, and allocated 8 KiB for each poll, got `cannot-restart` after 93 s.

## Cause

`LoopMeter` saw no poll, and [took the wait for a computation](loop-in-callee-becomes-stall.md). Preemption points reported the polls, but an
adapter has none, and a call of `Queue.poll` did not count. [The cost of copies](computation-escapes-work-budget.md) then exhausted the budget.

## Fix

Copies cost nothing again. A read of a queue counts as a poll, and so does in an adapter whatever counts in a library.
A wait on anything else, such as a `Map`, still runs for up to half a second of computation before it counts as busy. That costs real time only.
