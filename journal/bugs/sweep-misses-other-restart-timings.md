# A sweep misses a bug that needs another timing of the restart

- State: open
- Found by: [a comparison with a reference sweep](../sweep-skipping.md)
- Test: `known-bugs/sweep-misses-other-restart-timings/repro`

## Symptom

With some seeds, the deciding case passes `overlap-truncated-then-rewritten`. With one of them, the reference sweep found its lost entry.

## Cause

The mutant truncates only if the leader resends entries, which depends on when B restarts. The reference crashed B at its fifth read of a snapshot.
The sweep has a crash with that disk and those promises, but at another time, and B then never truncates.

## Fix

None. Giving second crashes to equal first crashes at different virtual times was tried and undone: it made 41% more runs, and still passed.
A crash at a later read would not replay on another JDK. A sweep covers the crash points of one timing; other seeds give other timings.
