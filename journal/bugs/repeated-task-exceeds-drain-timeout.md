# A worker's death near the time limit made a healthy run an error

- State: fixed
- Found by: an independent model tester
- Test: `LedgerTest.accountsForEveryStartedTaskAtTimeLimit`

## Symptom

A repeated task was making progress, but became an error 75 s after the time limit.

## Cause

A repetition must make all of its runs, but the 75 s applied to the whole task.

## Fix

The 75 s apply to one step. The worker then ends the JVM, and only that run is an error.

The verdict waits for the whole repetition. Stopping it early would lose runs that the first worker may have finished.
