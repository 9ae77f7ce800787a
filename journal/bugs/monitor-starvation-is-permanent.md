# A thread never got a monitor that its owner kept retaking

- State: fixed
- Found by: an independent model tester
- Test: `SchedulingTest.waiterGetsLockThatOwnerKeepsRetaking`

## Symptom

The protocol thread waited 60 s for a monitor that was released thousands of times, and a correct library got `no-progress`.

## Cause

Computation and reads take no virtual time, so the owner took the monitor again before any waiter ran. A non-fair
`ReentrantLock` behaved alike.

## Fix

After a waiter has blocked three times in a row for one lock, the owner yields at its release. Shorter barging stays
possible, as on a real JVM.
