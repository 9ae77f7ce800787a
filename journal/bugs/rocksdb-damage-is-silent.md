# The emulated RocksDB opens damaged files that the real one refuses

- State: fixed
- Found by: an independent model tester
- Test: `DatabaseFaultTest.damageBeforeTheLastManifestRecordFailsTheOpen`, `aTableFileThatIsAheadOfADamagedWalFailsTheOpen`

## Symptom

An inverted bit in the manifest rolled the database back without an error. One in a WAL left two column families at different writes.
Under `disk.model: corrupt`, the caller would be blamed for either. Releases 8.8.1 and 10.10.1 fail both opens with `Corruption`.

## Cause

Recovery took every invalid record for a torn tail.

## Fix

An invalid manifest record with a valid one after it fails the open. So does a table file that is newer than a damaged WAL.
The second check is off with `avoid_flush_during_recovery`, where crashes alone can lead to that state.
