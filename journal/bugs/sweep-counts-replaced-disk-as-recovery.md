# A sweep called a crash point correct whose disk was never recovered

- State: fixed
- Found by: an independent model tester
- Test: `SweepTotalsTest.crashPointIsJudgedByItsOwnDiskIfAStepReplacesIt`

## Symptom

With `lose_disk` or `roll_back_disk` shortly after the start of an install, a sweep passed `log-dropped-before-snapshot-durable`.

## Cause

The step replaced the disk while the node was down. The sweep took the node's next recovery as the answer for the crash.

## Fix

The sweep recovers the crash's own disk on the node alone. If that fails or breaks a promise, the sweep is inconclusive and names the
call, since no run of that script can replay the violation. A correct library still passes.

Letting the step wait for the recovery was rejected, because it would remove schedules from generated runs and change stored findings.
