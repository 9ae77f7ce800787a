# The RocksDB emulation did not notice that an iterator's bound was closed

- State: fixed
- Found by: an independent model tester
- Test: `RefusalTest.reportsAnAccessToFreedMemory` with `closed bound`

## Symptom

An iterator that outlives its bound passed, and crashes a real JVM.

## Cause

Both bounds were copied when the iterator was created. RocksDB keeps pointers.

## Fix

A seek or step reads the bounds that it needs through their handles.
