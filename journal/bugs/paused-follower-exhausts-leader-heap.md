# A paused follower made the ledger's leader run out of heap

- State: fixed
- Found by: an independent model tester of operations
- Test: `SurplusPushesTest`

## Symptom

With one follower paused, a leader with 600 MiB of heap exited after 33 uploads of 16 MiB. The fleet then waited for the follower.

## Cause

An upload ended once a majority had the file. The push to the other member kept the content for up to 30 s, and nothing bounded such pushes.

## Fix

They may hold an eighth of the heap. Beyond that, the oldest are cancelled.

## Cost

A member that lags by more fetches those files in the background.
