# The RocksDB emulation restored an incomplete backup

- State: fixed
- Found by: an independent model tester
- Test: `DifferentialTest.edgeCasesGiveTheSameResults` with `skipIncompleteBackups`

## Symptom

Under the model `portable`, a correct caller was blamed for a missing sync inside RocksDB.

## Cause

Every metadata file counted as a backup.

## Fix

An open omits each backup whose metadata is damaged or names a missing file. No id is reused while the engine is open.
