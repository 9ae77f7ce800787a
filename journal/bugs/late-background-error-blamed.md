# A stop on a background error of RocksDB was blamed on the library

- State: fixed
- Found by: reading the findings of 2,000 runs on SOFAJRaft
- Test: `ExemptionTest.errorThatIsCaughtAgainExemptsAStopInOtherWords`

## Symptom

One run reported `node-failed` with "Fail to append log entries", although an injected error had caused that stop.

## Cause

The error failed a background flush, and RocksDB reported it at the next write. The node had meanwhile synced its vote and applied a command,
so it counted as having outlived the error. SOFAJRaft logs the exception and stops with a text of its own, which does not name the error.

## Fix

An injected error also exempts a stop if the library caught it within the last election timeout.
