# Without the JDK's frames, code that inspects an exception's top frame was blamed

- State: fixed
- Found by: an independent model tester
- Test: `ThreadStackTest` with `inspectTopFrame`

## Symptom

Code that ignores an exception only if the JDK has thrown it got `node-failed`.

## Cause

The filter of stack traces dropped every frame of the JDK, so frame 0 was the caller's.

## Fix

One constant frame stands for them. The JDK's own class and method names would differ between its releases.
