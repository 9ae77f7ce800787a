# `call_in_recovery` passed without a recovery

- State: fixed
- Found by: an independent tester
- Test: `ScriptMonitorTest.callInRecoveryNeedsARestart`

## Symptom

A script passed although the node of its `call_in_recovery` step never restarted.

## Cause

The step only arms an action, and nothing checked that it ran.

## Fix

The step is incomplete if all its nodes still hold the action at the end of the run.
