# A sweep misses a bug that needs another timing of the restart

- State: open
- Found by: [a comparison with a reference sweep](../sweep-skipping.md)
- Test: `known-bugs/sweep-depends-on-restart-timing/repro`

## Symptom

The deciding case passes `serves-before-recovery-finishes` with the seed 8, and finds it with the seeds 1 to 7.
With the seed 5 it lacks `incoherent-recovery`, which the reference sweep finds. With the seed 8, a reference of 1% of the second crashes finds nothing either.

## Cause

Not traced. The mutant needs a message during its recovery, and a sweep runs crashes with equal disks and promises at only one virtual time.

## Fix

[Two changes of the sweep](sweep-misses-other-restart-timings.md) failed on another mutant, which was then covered by a change of the scenario alone.
Neither was tried on this one.
