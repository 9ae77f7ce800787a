# Prefix scans of the RocksDB emulation differed from the real engine

- State: fixed
- Found by: an independent model tester
- Test: `DifferentialTest.edgeCasesGiveTheSameResults` with `scanPrefixes`

## Symptom

`total_order_seek` turned off `prefix_same_as_start`, which blamed a correct scan. A transaction's iterator hid its own keys of later prefixes, which passed a faulty one.

## Cause

The emulation followed the API comments, and was compared only on chosen examples.

## Fix

The prefix is independent of `total_order_seek`, comes from the bound at `seekToFirst` and `seekToLast`, and applies only to the database's keys. The test draws the read options at random. Release 7 also ignores the bounds for a transaction's own keys, which is not emulated.
