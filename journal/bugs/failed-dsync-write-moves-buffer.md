# A `DSYNC` write that threw had consumed its buffer

- State: fixed
- Found by: an independent model tester of the simulation
- Test: `SynchronousWriteTest.failedSyncMovesNeitherBufferNorPosition`

## Symptom

A library that repeated the failed write was reported for `durable-entry-lost`.

## Cause

The write and its sync are two calls in the simulation, and the first moved the buffer.

## Fix

A failed sync restores the positions of the buffers.
