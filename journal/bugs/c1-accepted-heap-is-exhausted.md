# A worker accepted a heap that the default campaign exhausts

- State: fixed
- Found by: an independent model tester
- Test: `MemoryBudgetTest`, `FleetTest.keepsTaskThatExhaustsSmallHeap`

## Symptom

On the smallest accepted machine, with a heap of 161 MiB, the correct library got errors.

## Cause

The minimum of 768 MiB was far below what the largest generated runs need.

## Fix

A worker needs 1,700 MiB, which gives it a heap of 1,000 MiB. A user may choose a heap down to 512 MiB. A task that exhausts such
a heap alone goes to other workers, and stores no error. Smaller workers are refused.

The tester's script accepts only a pass with 161 MiB, so it waits for workers that have refused to start. With 512 MiB its 400
runs pass.
