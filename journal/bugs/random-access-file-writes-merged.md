# `RandomAccessFile.writeLong` was one atomic call

- State: fixed
- Found by: an independent model tester of the simulation
- Test: `WriteCallsTest.makesExpectedWrites`

## Symptom

A library that overwrote a number in place passed a sweep, but did not restart after a real `kill -9`.

## Cause

The simulated class delegated to `DataOutputStream`, which collects a number's bytes. Java 17 writes them one by one.

## Fix

Numbers are written by byte, and strings in one call. Such a library has more crash points, so the addresses in its stored findings may shift.
