# Pending timers keep ended incarnations in memory

- State: fixed
- Found by: two campaigns with large values, in 71 of 146,872 runs
- Test: `EndedIncarnationTest`

## Symptom

A node on a full disk restarted every 20 ms. With megabytes of values and an election timeout of seconds, the run was out of memory.

## Cause

Each timer stayed in the run's event queue until it was due, and referred to the whole library. So did each timed wait of a thread, and each task of a paused executor.

## Fix

Such an entry names its incarnation's scheduler. Releasing the incarnation replaces their actions with an empty one, so traces are unchanged.
