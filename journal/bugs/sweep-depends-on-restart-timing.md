# A sweep misses a violation that needs another timing of the restart

- State: limit
- Found by: [a comparison with a reference sweep](../sweep-skipping.md)
- Test: `DecidingCaseIT.serviceDuringARecoveryIsFoundWithoutASlowNode`, `ExhaustiveStrategyTest.sweepDelaysEachKindOfCallOnceAndEachFirstCrash`

## Symptom

With the seed 5, the deciding case rejects `serves-before-recovery-finishes` for two rules. The reference sweep also finds `incoherent-recovery`,
after two process kills in the profile `cut-after-joint`.

## Cause

That violation needs a message during the recovery from the second crash. A sweep runs crashes with equal disks and promises at only one
virtual time, and decides most second crashes by a recovery alone, which receives no message.

## Fix

A sweep now [delays each kind of recovery](../sweep-timings.md#delayed-recoveries) at its storage calls, while peers and a client send. Whether it
rejects a library that acts during its recovery no longer depends on the seed.

Which further rules that library breaks still does. A run ends at its first violation, and each microsecond of a restart is another timing.
No finite sweep has them all, and neither would a cluster run for each of the 270,000 second crashes. With the seed 5, the mutant now breaks two rules,
neither of which is `incoherent-recovery`. Other timings are left to generated runs.
