# No disk model left the zeros of an interrupted truncation

- State: fixed
- Found by: an independent model tester
- Test: `DiskModelTest.lostTruncationMayLeaveTheZerosOfItsBlock`, `RecordedStatesTest.linuxModelLeavesTheRecordedState`

## Symptom

A library whose recovery takes zeros before intact records for damage passed, although it cannot restart on ext4. The bundled library was one, and is now the mutant `log-truncated-in-place`.

## Cause

`ftruncate` zeroes the rest of the cut block, and a sync writes that page before it commits the size. The models kept or dropped a truncation as a whole.

## Fix

The losses `zeroed-truncation` and `random-commit` drop a truncation and keep its zeros. A crash point with such a truncation has one more loss for each, and up to three combinations.
