# The RocksDB emulation refused a range deletion through `getBaseDB`

- State: fixed
- Found by: an independent model tester
- Test: `DifferentialTest.edgeCasesGiveTheSameResults` with `useBaseDatabase` and `encodeStrings`

## Symptom

A correct state machine got `node-failed`.

## Cause

The base database had the handle of its wrapper, and the refusal depended on how the database was opened.

## Fix

The wrapper has a handle of its own. The comparison also showed that such a deletion conflicts with a transaction, that `getForUpdate` without validation does not, and that JNI passes strings in modified UTF-8.
