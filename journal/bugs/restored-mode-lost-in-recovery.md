# `RESTORED` was forgotten if recovery did not finish

- State: fixed
- Found by: an independent model tester
- Test: `LostVoterTest.lostStatusSurvivesFailedRecovery`

## Symptom

A node was killed during a start with `--restored`. At its next start it was unconfirmed, and led alone on the copy of a former
only voter.

## Cause

The mode was applied after the log and the snapshot had been read.

## Fix

The lost status is saved before the history is read. A kill before that one write leaves the directory as the operator restored
it, and the option must be given again.
