# `FileWriter` and `Files.copy` made other writes on JDK 25

- State: fixed
- Found by: an independent model tester of the simulation
- Test: `WriteCallsTest.makesExpectedWrites`, on both JDKs

## Symptom

A finding of JDK 25 did not replay on JDK 17.

## Cause

Their buffer sizes came from the running JDK.

## Fix

`SimulatedStreamWriter` and the replacements of `Files.copy` write 8,192 bytes at a time. The first fix missed `Channels.newWriter`, which a tester of the fixes found.
Passing it a buffer size was not enough, since JDK 25 ignores that argument.
