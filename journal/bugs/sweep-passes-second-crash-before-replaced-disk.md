# A sweep passed a second crash whose disk a step replaced

- State: fixed
- Found by: an independent model tester
- Test: `ReplacedDiskSweepIT`

## Symptom

With `sweep.recovery`, and `lose_disk` 15 or 38 ms after the swept calls, `torn-tail-repair-not-atomic` passed.

## Cause

[The earlier fix](sweep-counts-replaced-disk-as-recovery.md) judged only the first crash. If the step preceded the first recovery, every second
crash hit the new disk. If it preceded the second recovery, the run passed on the new disk.

## Fix

In the first case, the node alone gets every crash in the recovery of the old disk. In the second, it recovers the second crash's disk alone.
A failure or a broken promise makes the sweep inconclusive. The bundled library passes both scripts.
