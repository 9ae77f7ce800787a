# A node reported its confirmation before it was durable

- State: fixed
- Found by: an independent model tester
- Test: `LostVoterTest.reportedConfirmationSurvivesCrash`

## Symptom

A node was killed just after it reported `confirmed`, and restarted as lost. The operator had already replaced the next disk, so
the group stopped.

## Cause

The status and the callbacks changed when the write was queued.

## Fix

The host sees a status that is derived from the durable hard state, and the callbacks follow that status.
