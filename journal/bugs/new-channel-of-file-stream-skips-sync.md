# `Channels.newChannel` of a file stream was no `FileChannel`

- State: fixed
- Found by: an independent model tester of the simulation
- Test: `WriteCallsTest.makesExpectedWrites`

## Symptom

A library that synced behind `instanceof FileChannel` got `incoherent-recovery`.

## Cause

The JDK did not recognise the simulated stream class.

## Fix

`Channels.newChannel` returns the stream's own channel.
