# Concurrent writes to a `DSYNC` channel overwrote each other

- State: fixed
- Found by: an independent model tester of the adapters
- Test: `WriteCallsTest.concurrentSynchronousWritesDoNotOverlap`

## Symptom

Two records went to one offset in a run without a fault.

## Cause

A thread was suspended in its sync before it had advanced the position, and the channel had no lock.

## Fix

`CallLock` orders the calls that use a position, and the appends to one file. It changes nothing without contention.
Advancing the position before the sync was considered first. A later record could then be durable while an earlier one is not, which the real lock prevents.
