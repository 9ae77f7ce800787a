# A node could not restart in the heap in which it ran

- State: fixed
- Found by: an independent model tester
- Test: `BacklogTest.recoveryLoadsNoCompactedEntries`, `LastBatchRecoveryTest.copiesSegmentOfSeveralWindowsIfIndexIsAbsent`

## Symptom

With segments of 256 MiB and a heap of 256 MiB, recovery ended with `OutOfMemoryError`.

## Cause

Recovery read a whole segment into an array, and kept its compacted entries too. A truncation also read a whole segment.

## Fix

Segments are read through a window of 1 MiB, and recovery keeps no more entries behind the snapshot than a running node does.
