# With 32 groups, chunks of 16 MiB exhaust the heap without a warning

- State: fixed
- Found by: an independent model tester
- Test: `GroupHeapTest`

## Symptom

An install of 2 GB in each of 32 groups ended with `OutOfMemoryError` after two minutes, in a heap of 2,660 MiB.

## Cause

The library buffers chunks for each replica, about 29 MB each at this size. The estimate of a run read neither the group count nor the chunk size.

## Fix

The estimate allows two chunks for each replica of a further group. That lowers the thread count, and `check` refuses a heap that cannot hold them and names the size.
