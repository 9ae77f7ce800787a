# The harness repaired a durable state from the node's own snapshot

- State: fixed
- Found by: a workload that a model wrote from a public bug report
- Test: `DurableWorkloadIT.reportsStoreThatIsNotFlushed`

## Symptom

A state whose local snapshot is only a flush, and whose flush omitted a store, passed 4,006 runs.

## Cause

Every snapshot held the whole state, and `WorkloadDriver` restored it at each restart. A real node has no such bytes.

## Fix

Such a state implements `DurableState`. Its own snapshot is not restored on the same disk, and it must open at or above its last flush.
See [the design](../durable-states.md).
