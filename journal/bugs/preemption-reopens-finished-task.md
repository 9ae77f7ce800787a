# Preemption reopened a finished task, which stopped the fleet

- State: fixed
- Found by: an independent model tester
- Test: `LeaseAllocatorTest.preemptsNoTaskThatSameCycleFinishes`

## Symptom

A worker restarted during a stall of the store, while a merge check preempted a night. Three minutes later every cycle of every
coordinator failed with a duplicate key in `finished_task`. Restarts did not help.

## Cause

One cycle had the old process's heartbeat, which held the task, and the new process's result. The heartbeat made the task a
candidate for preemption, and the result closed it. Saving the preemption inserted its row again.

## Fix

A task that a cycle closes is no candidate for preemption. No other step saves a task that was read before the results were recorded.
