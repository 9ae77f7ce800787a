# `pauseBackgroundWork` paused nothing in the RocksDB emulation

- State: fixed
- Found by: an independent model tester
- Test: `RefusalTest.namesTheUnsupportedFeature` with `paused checkpoint`

## Symptom

A checkpoint between a pause and its end passed. On the real engine it waits for ever for its flush.

## Cause

No pause was counted.

## Fix

No flush runs during a pause, and a wait for one is a named error. A checkpoint with empty memtables waits for nothing, and succeeds as on the real engine.

The workload that first showed this still passes. It is a `DurableState`, which the harness flushes before each capture, so its calls do not block on the real engine either.
Refusing every checkpoint during a pause caught it, and was withdrawn: an independent model tester showed that a correct flush, pause and checkpoint then became an error.
Capturing without that flush would break the order that workloads may rely on.

A second review found no false pass left, because the first script's two sides made different calls. Its real side took a checkpoint without the flush that `DurableState` promises.
With that flush, the workload ends on the real engine too. Without `DurableState`, nothing flushes: the real engine blocks, and the first 48 runs of `check` are the named error.
