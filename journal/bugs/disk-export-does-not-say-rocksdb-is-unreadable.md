# `--disk-output` did not say that the emulated RocksDB has other files

- State: fixed
- Found by: an independent model tester
- Test: `ReplayOutputIT.exportSaysThatEmulatedRocksDbHasAnotherFormat`

## Symptom

The real library called an exported log corrupted.

## Cause

Only a declared store got the warning.

## Fix

A disk with a database of the emulated RocksDB gets it too.
