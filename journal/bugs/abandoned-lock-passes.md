# A lock that a failed task left held was missed

- State: fixed
- Found by: an independent model tester
- Test: `SchedulingTest.reportsLockThatFailedTaskLeftHeld`

## Symptom

A thread waited 30 s for a lock that a task from `execute` or `runAsync` had left locked, and the run passed.

## Cause

The owner had to be waiting in `ThreadPoolExecutor.getTask`. An exception ends such a worker, and a fork-join worker waits
elsewhere.

## Fix

An owner that has ended, or waits in `ForkJoinPool.awaitWork`, counts too. An ended owner of the library's own synchronizer
does not, because another thread may release that.
