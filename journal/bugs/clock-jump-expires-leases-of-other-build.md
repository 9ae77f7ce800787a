# After a clock jump, one build's coordinator expires the live workers of another build

- State: not a bug
- Found by: an independent model tester
- Test: none, because the manual excludes two builds on one ledger

## Symptom

Coordinators of two builds used one PostgreSQL ledger, whose clock advanced by 600 s. One build deleted the other's workers, and a running task started again.
With one build, no lease expired in 130 such jumps.

## Cause

`WorkerTable.expireWorkers` removes the workers that an upgrade has left behind: those of a build whose last cycle is 300 s older than this build's.
It compares wall-clock times, since two builds share no other clock in that table.

## Fix

None. [An upgrade](../../docs/fleet-deployment.md#upgrading) stops all coordinators first, so two builds never run together.
If they do, the task only runs again, as after any lost worker, and one of its results counts. It also uses one of the task's ten expirations.
