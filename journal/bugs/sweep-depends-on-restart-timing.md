# A sweep misses a violation that needs another timing of the restart

- State: open
- Found by: [a comparison with a reference sweep](../sweep-skipping.md)
- Test: `known-bugs/sweep-depends-on-restart-timing/repro`

## Symptom

With the seed 5, the deciding case rejects `serves-before-recovery-finishes` for two rules. The reference sweep also finds `incoherent-recovery`,
after two process kills in the profile `cut-after-joint`.

## Cause

That violation needs a message during the recovery from the second crash. A sweep runs crashes with equal disks and promises at only one
virtual time, and decides most second crashes by a recovery alone, which receives no message.

## Fix

[A slow recovery in the first profile](deciding-case-passes-service-during-recovery.md) ended the false pass of this mutant, but not this difference.
[Two changes of the sweep](sweep-misses-other-restart-timings.md) failed on another mutant. A cluster run for every second crash would remove
the difference, at about 270,000 runs instead of 4,100.
