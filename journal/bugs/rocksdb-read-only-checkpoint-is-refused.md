# A checkpoint of a read-only RocksDB database failed in the emulation

- State: fixed
- Found by: an independent model tester
- Test: `DifferentialTest.edgeCasesGiveTheSameResults` with `copyReadOnlyDatabase`, `RefusalTest.namesTheUnsupportedFeature`

## Symptom

A correct state machine that copies a received snapshot this way got `cannot-restart`.

## Cause

A checkpoint and a backup always flushed, which a read-only database refuses.

## Fix

They skip the flush. Copying the WAL too matched releases 7 and 8, but 9.10.0 omits it. The emulation does not know the release, so a source with writes in its WAL is a named error.
