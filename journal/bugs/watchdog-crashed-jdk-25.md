# The watchdog once crashed JDK 25

- State: fixed
- Found by: [a campaign](../sofajraft-and-jgroups-targets.md)
- Test: `.ci/watchdog`

## Symptom

The JVM crashed in `ThreadMXBean.getThreadInfo(id)`, for a thread that ran continuations.

## Cause

That call reads the thread without a safepoint, while it switches continuations. Two stress tests with compiled code made about 10 million
calls each without a crash. With `-Xint`, and a recursion that overwrites the stack after each switch, Temurin 25.0.3 crashed in
`ThreadSnapshot::initialize`.

## Fix

`WatchedTask` asks for one stack frame, which takes a safepoint. Without that, the test crashed the JVM in three of three runs.
