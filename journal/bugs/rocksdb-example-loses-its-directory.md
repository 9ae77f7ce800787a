# The corrected RocksDB example lost its database in a power loss

- State: fixed
- Found by: a campaign, once the example was a `DurableState`
- Test: `RocksDbWorkloadIT.fixedWorkloadPasses`

## Symptom

68 of 489 runs opened at index 0 after a flush.

## Cause

The example did not sync the directory in which RocksDB creates the database. The harness had hidden that, by
[restoring the node's own snapshot](own-snapshot-repairs-durable-state.md).

## Fix

The example syncs that directory after each open.
