# Five replaced calls differed from the JDK

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.returnsResultOfRealJvm`, `RealJvmComparisonTest.returnsResultOfRealThreads`

## Symptom

`TimeUnit.timedWait` returned early. `ReferenceQueue.remove` missed an explicit `enqueue`. `registerMBean` returned null. A
new `LogRecord` had the host's time. `RandomAccessFile.readFully` bypassed a subclass's `read`.

## Cause

Each replacement covered only the common use of its call.

## Fix

Each follows Java 17.
