# A preempted busy wait made a failure inconclusive

- State: fixed
- Found by: [a night on Ratis](../third-night.md#the-inconclusive-runs)
- Test: `SlowLoopCheckTest.failureBesideAPreemptedWaitIsAViolation`

## Symptom

30 runs were inconclusive: "a node fails only if the simulation slows down a loop in GrpcLogAppender.run". That loop spins until a heartbeat is due.

## Cause

A trial takes a loop for a wait if it ends at the start of a slice, because time passes only between slices. But time also passes during a preemption, in the middle of a slice.
With a trial forced for each slow loop in the profile `multi-region`, 86 of 352 trials took this loop for a finite computation. In at least 85 of them, it had ended right after a preemption.

## Fix

A thread is not preempted while its loop's trial runs. The seeds of the 30 runs were not kept, so they were not replayed.

Counting from the last preemption was rejected by argument: a finite loop that is often preempted would then pass for a wait, and its timeout be blamed.
