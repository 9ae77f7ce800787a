# The watchdog once crashed JDK 25

- State: open
- Found by: [a campaign](../sofajraft-and-jgroups-targets.md)
- Test: none, because the crash was never reproduced

## Symptom

The JVM crashed in `ThreadMXBean.getThreadInfo(id)`, for a thread that ran continuations.

## Cause

Not established. The guess is that this call reads the thread without a safepoint, while it switches continuations.

## Fix

`WatchedTask` asks for one stack frame, which takes a safepoint, and nothing else calls that method. No later crash is recorded. The bug
counts as open because that cure was not shown.
