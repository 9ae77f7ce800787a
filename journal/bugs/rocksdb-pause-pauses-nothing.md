# `pauseBackgroundWork` paused nothing in the RocksDB emulation

- State: fixed
- Found by: an independent model tester
- Test: `RefusalTest.namesTheUnsupportedFeature` with `paused checkpoint`

## Symptom

A checkpoint between a pause and its end passed. On the real engine it waits for ever for its flush.

## Cause

No pause was counted.

## Fix

No flush runs during a pause, and a wait for one is a named error. Refusing only with a nonempty memtable still passed the faulty workload, because the harness flushes before each checkpoint. So a checkpoint during a pause is always refused.
