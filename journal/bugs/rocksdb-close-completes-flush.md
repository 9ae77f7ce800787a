# A close of the emulated RocksDB completes a flush that nobody waited for

- State: fixed
- Found by: an independent model tester
- Test: `DatabaseFaultTest.aCloseWithoutFlushCancelsAFlushThatNobodyWaitsFor`

## Symptom

With `disableWAL` and `avoid_flush_during_shutdown`, a put, a flush without waiting and a close always kept the key.
Release 8.8.1 lost it in 6 of 10 trials, and 10.10.1 in 9.

## Cause

The close waited for the deferred flush. RocksDB cancels it.

## Fix

The close no longer waits.
