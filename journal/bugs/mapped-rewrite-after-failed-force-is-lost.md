# Storing the same bytes into a mapping after a failed `force` was no write

- State: fixed
- Found by: an independent model tester of the simulation
- Test: `WriteCallsTest.makesExpectedWrites`

## Symptom

A correct retry was reported as a mishandled error.

## Cause

Stores were found by comparing bytes.

## Fix

A `put` on a `ByteBuffer` reports its range, and a page in that range with discarded bytes is written again. Stores through views and `Unsafe` are still found only by comparison.
