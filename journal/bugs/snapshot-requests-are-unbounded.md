# Pending snapshot requests had no limit

- State: fixed
- Found by: a code review
- Test: `BacklogTest.nodeLimitsPendingSnapshotRequests`

## Symptom

Each `takeSnapshot` behind a hung snapshot stayed in the heap.

## Cause

`Snapshotter` queued every request.

## Fix

A request beyond 65,536 fails with `REJECTED`.
