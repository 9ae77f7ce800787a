# A correct spin lock was reported as a hang

- State: fixed
- Found by: an independent model tester
- Test: `ExecutorTasksTest.spinningTaskLetsPreemptedOwnerResume`

## Symptom

With `threads=executors`, a task that spun on an `AtomicBoolean` exceeded its loop budget.

## Cause

The checker had preempted the owner, and nothing could suspend the spinning task.

## Fix

While a task is suspended, every new task gets its own stack, and is suspended when it yields or loops for long. That ends 2
s after the last preemption, so a real endless loop still exceeds its budget. Such a task is not preempted, which keeps the
switches of stored findings.
