# A sweep's first run took quadratic time and memory

- State: fixed
- Found by: an independent model tester
- Test: `FirstCrashSelectionTest.aLongRunRecoversOnlyItsFirstCrashesAlone`

## Symptom

A sweep of 2,500 writes ended in an `OutOfMemoryError` after 162 s, without a finding.

## Cause

That run recovers every distinct disk on one thread, and keeps each state with all its entries.

## Fix

A selection has a counted budget. Each crash beyond it gets a run, which any thread can make.
