# The RocksDB emulation created a database and its column families atomically

- State: fixed
- Found by: an independent model tester
- Test: `DatabaseFaultTest.aKillDuringTheFirstOpenCanLeaveOnlyTheDefaultFamily`

## Symptom

A state machine that creates its column families only in a new database passed. On the real engine, a kill during the first open leaves a node that never starts.

## Cause

The first manifest had every family. RocksDB publishes `CURRENT` with the default family, and then appends a record for each other one.

## Fix

The open saves the recovered state first, and then creates each missing family as `createColumnFamily` does. That costs a write and a sync for each new family.
