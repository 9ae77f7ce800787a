# A local Ratis campaign keeps gigabytes of freed memory

- State: fixed
- Found by: an independent model tester
- Test: `DirectMemoryCollectorTest.trimsOnceTheFreedBytesAddUpToMinimumGrowth`

## Symptom

With four groups, six threads and `-Xmx5g`, the process reached 14 GB. With four threads and `-Xmx2g`, it had 3,905 MiB after 400 CPU seconds, and was growing.

## Cause

The JVM accounted for 2,482 MiB. `jcmd System.trim_native_heap` released 1,386 MiB: freed direct buffers, which glibc's arenas keep.
Only [a worker's executor](executor-keeps-freed-memory.md) trimmed them. Each replica's start allocates such buffers, so groups multiply them.

## Fix

`DirectMemoryCollector` trims the native heap whenever buffers of a sixth of the maximum heap size have been freed.
[The measurements](../several-groups.md#an-independent-test) are in the journal.
