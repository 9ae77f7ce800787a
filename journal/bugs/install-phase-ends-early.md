# An install sweep omitted the end of the install

- State: fixed
- Found by: an independent tester
- Test: `SweepCompletenessTest.installSweepIncludesTheCallsThatFollowThePhase`

## Symptom

With 3 of 8 seeds, the deciding case passed a library that rewrites its voters in place after the restore.

## Cause

The phase ends for the whole node when the log stores the next entry. That races with the rest of the install on another executor.

## Fix

A sweep of the phase also takes the calls within one election timeout plus the time allowed for a snapshot, not counting stalls.
It so sweeps some ordinary appends too.

A longer phase was rejected, since stored findings address calls by phase. Waiting for idle executors was rejected, since it
misses timers and has no meaning for a library with its own threads. The window's end was [removed later](install-sweep-misses-delayed-work.md).
