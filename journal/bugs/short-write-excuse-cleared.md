# Any later write cancelled the excuse of a short write

- State: fixed
- Found by: an independent tester
- Test: `ExemptionTest.onlyItsRemainderEndsTheExemptionOfAShortWrite`

## Symptom

A library that writes a header and a body, and stops if their sum is short, got `node-failed`.

## Cause

Any write to the file counted as the remainder, and only one file was tracked.

## Fix

Each short write is kept until a write to its file ends at the same offset.
