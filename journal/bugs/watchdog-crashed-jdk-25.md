# The watchdog once crashed JDK 25

- State: fixed
- Found by: [a campaign](../sofajraft-and-jgroups-targets.md)
- Test: `WatchedContinuationCheck`, on JDK 25

## Symptom

The JVM crashed in `ThreadMXBean.getThreadInfo(id)`, for a thread that ran continuations.

## Cause

Without a stack frame, that call reads a thread that is still running. Called in a loop for a thread that switches continuations, it
crashed Temurin 25.0.3 in `ThreadSnapshot::initialize` within ten seconds.

## Fix

`WatchedTask` asks for one stack frame, which takes a safepoint. The same loop then ran to its end.
