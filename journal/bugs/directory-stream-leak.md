# An unclosed `Files.list` was never a leak

- State: fixed
- Found by: an independent model tester of the simulation
- Test: `DirectoryStreamTest.holdsADescriptorUntilItIsClosed`

## Symptom

A library that leaked descriptors at each snapshot passed the fault cycle.

## Cause

A directory stream opened no file.

## Fix

It holds a descriptor. The JDK holds two, which changes no verdict about growth.
