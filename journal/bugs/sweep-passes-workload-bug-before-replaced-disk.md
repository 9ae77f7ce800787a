# A sweep passed a workload's bug if a step replaced the crashed disk

- State: fixed
- Found by: an independent model tester
- Test: `ReplacedDiskSweepIT.workloadStateOfAReplacedDiskIsNoPass`

## Symptom

With `lose_disk` 15 ms after its checkpoint began, the example workload passed a sweep. With a wait of 1 s, it broke `wrong-workload-state`.

## Cause

Such a crash is [judged by a recovery alone](sweep-counts-replaced-disk-as-recovery.md), but only whole runs compare a workload's digests.

## Fix

On a target with a workload, such a crash leaves the sweep incomplete, and the message asks for a wait before the step.
The cost is that a correct workload needs that wait too.
