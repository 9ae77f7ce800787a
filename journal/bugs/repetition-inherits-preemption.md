# The repetition of a preempted straggler was stopped early

- State: fixed
- Found by: an independent model tester
- Test: `StalledTasksTest.doesNotStopRepetitionOfPreemptedStraggler`

## Symptom

A task of a series was preempted, and its worker froze. After the time limit another worker repeated it, and was told to stop at its first heartbeat.
Its result could lack runs that the first attempt had made, and so a violation.

## Cause

Only the release of a lease cleared `OpenTask.stopping`, and a straggler's lease moves without a release.

## Fix

`OpenTask.startAttempt` releases the earlier lease, so an attempt inherits none of its state.
