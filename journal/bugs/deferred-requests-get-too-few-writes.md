# The bound on a wait's writes blames a library that defers many requests

- State: fixed
- Found by: a tester of the simulator's limits
- Test: `LivenessCheckTest.writesOfAWaitContinueWhileTheyCompleteRequests`

## Symptom

A deposed leader completes each proposal when it applies that index. After a burst of 1,000 writes, it got `no-progress` for an open request, although each write of the check completed one more.

## Cause

The check made about 600 writes, whatever the number of pending requests, and then waited without writes.

## Fix

The writes continue for as long as each round of them completes a request that was pending at the start. Their number is finite, so the wait ends.
