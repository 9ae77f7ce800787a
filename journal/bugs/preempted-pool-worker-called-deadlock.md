# A preempted pool worker was reported as a deadlock

- State: fixed
- Found by: an independent model tester
- Test: `SchedulingTest.workerPreemptedInItsQueueIsNoDeadlock`

## Symptom

The checker stopped a worker for 5 s inside the library's work queue, and then reported the queue's lock as abandoned.

## Cause

Any suspended thread below `getTask` counted as idle.

## Fix

A worker that the scheduler delays, or that waits for a lock, is not idle.
