# A workload that registers an MBean or a URL handler factory does not load

- State: open
- Found by: an independent model tester
- Test: `known-bugs/second-loader-repeats-jvm-registration/repro`

## Symptom

A static initializer calls `registerMBean`, `setURLStreamHandlerFactory` or `setSerialFilterFactory`. The target does not load. It passes with 0.3.0.

## Cause

The reference instance's class loader, from 894f4a9e, runs the initializer again.

## Fix

None was tried yet. Removing that loader would bring back a false pass.
