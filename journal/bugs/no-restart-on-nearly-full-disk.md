# A restart needed space for a copy of the last segment

- State: fixed
- Found by: a documented limit, which an independent model tester reproduced
- Test: `LastBatchRecoveryTest.repairsUnacknowledgedBatchWithoutCopyingTheSegment`

## Symptom

A node that served with 4 MiB free could not restart.

## Cause

After a failed sync, the kernel serves pages that are not on disk. Recovery could not tell which records those were, and a write
in place could tear acknowledged ones, so it copied the segment.

## Fix

The [acknowledged index](last-synced-batch-cut-silently.md) names the records that may be unsynced, and nobody relies on them yet.
Recovery writes only those again, in place. The first start on the files of an earlier release still makes the copy. A [recovery
without that write](../../mutants/invented-bugs/recovery-trusts-unsynced-tail.patch) is a mutant.
