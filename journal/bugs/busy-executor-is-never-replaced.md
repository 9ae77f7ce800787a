# A busy worker filled its disk with copies of a native library

- State: fixed
- Found by: an independent model tester
- Test: `FleetTest.replacesExecutorThatIsNeverIdle`

## Symptom

Six campaigns of SOFAJRaft left 38 copies, 494 MiB, within two minutes.

## Cause

The JVM was replaced after 32 closed campaigns only if the worker was idle, which it never was.

## Fix

The next task waits for the running ones, and then replaces the JVM. The worker's other threads idle meanwhile.
