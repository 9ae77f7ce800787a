# Three stops of a fleet were never diagnosed

- State: open
- Found by: a benchmark
- Test: none, because none has recurred

## Symptom

A campaign with `--runs 200000` and a power loss of the whole store stood at 61,800 runs when its script ended it after 150 s.
A load test of an earlier design stopped after 578 s. A campaign on a faulty library waited 150 s for one task after a fault of the store.

## Cause

Unknown; no logs were kept. The code of the second was [replaced](../task-leases.md). The first may only have been slow.
So may the third: one Shrink task [can take minutes](costly-attribution-delays-report.md), and its upload waits 60 s for a silent coordinator.
A review of the leases, transfers and run bounds found no wait without an end.

## Fix

Two ways to stop are closed: an `OutOfMemoryError` ended the dispatcher, and an `UncheckedIOException` left a task held.
Nothing shows that either was the cause.
