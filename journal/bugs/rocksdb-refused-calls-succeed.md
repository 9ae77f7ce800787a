# The RocksDB emulation accepted options and calls that the real engine refuses

- State: fixed
- Found by: an independent model tester
- Test: `DifferentialTest.edgeCasesGiveTheSameResults` with `combineOptions` and `makeRefusedCalls`, `RefusalTest.namesTheUnsupportedFeature`

## Symptom

A build with `atomic_flush` and `enable_pipelined_write` passed, and cannot start.

## Cause

Nothing validated combinations of options, or the arguments of an ingestion.

## Fix

An open refuses the combinations that RocksDB's `ValidateOptions` refuses. An ingestion refuses an empty list and a database's own table file, and `closeE` an unreleased snapshot. An iterator with `PERSISTED_TIER` and a flush of a dropped family are named errors.
