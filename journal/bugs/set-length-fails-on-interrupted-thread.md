# `setLength` failed on an interrupted thread

- State: fixed
- Found by: an independent model tester
- Test: `RealJvmComparisonTest.returnsResultOfRealPlatform`

## Symptom

`RandomAccessFile.setLength` threw `ClosedByInterruptException` when it extended a file.

## Cause

It used the interruptible channel of `getChannel()`.

## Fix

It uses the descriptor's channel, which ignores interrupts. The first test passed without the fix, because the disk of
`FixtureNode` did not see interrupts.
