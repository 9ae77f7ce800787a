# A failed first read gave another trace on another JDK

- State: fixed
- Found by: an independent model tester of the adapters
- Test: `ReplayOutputIT.traceOmitsLengthOfFailedRead`

## Symptom

One finding had two trace digests.

## Cause

The trace held the length of a failed read. `DataInputStream.readInt` asks for 1 byte on JDK 17, and for 4 on JDK 25.

## Fix

The trace gives every failed read the length 0. Stored findings with such a read get a new digest.
