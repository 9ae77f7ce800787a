# A run that exhausts the heap does not name the size that it needs

- State: fixed
- Found by: an independent model tester, in the audit of the promises
- Test: `FailureStatusIT.aRunThatExhaustsTheHeapNamesTheEstimatedSize`

## Symptom

With values of 1 MB and a heap of 128 MiB, `check` was rightly an error. It advised fewer threads, also with one, and named no size.

## Cause

The estimate for values and snapshots only limited the number of threads.

## Fix

The error names that estimate if it exceeds the heap. Such a heap is not refused in advance, since the estimate is high: this campaign passes with 1 GiB.
