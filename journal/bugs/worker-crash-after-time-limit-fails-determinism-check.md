# A worker's crash after the time limit fails the determinism check of a correct library

- State: fixed
- Found by: an independent model tester
- Test: `TaskDeadlineTest.repeatedAttemptFinishesItsReplays`

## Symptom

Every run passed, but the check said that a repetition had differed.

## Cause

A task that repeated a lost worker's attempt had the first attempt's deadline, and could get as little as 20 s.

## Fix

A repeated attempt at a replay or a rerun has no deadline. The verdict can then be later, but not different.
