# A wait for a mutex that another thread would release was a deadlock

- State: fixed
- Found by: an independent model tester
- Test: `JdkLeakTest.waitForAMutexIsADeadlockOnlyIfNoThreadReleasesIt`

## Symptom

A thread that acquires the library's own mutex twice, while a task releases it in between, was reported at the instant of its wait.

## Cause

Every synchronizer that records an owner was taken to be released only by that owner.

## Fix

A wait for a synchronizer of the target must last 10 s of virtual time before it is a deadlock, like an interruptible one. The same holds if its owner is an idle worker.
