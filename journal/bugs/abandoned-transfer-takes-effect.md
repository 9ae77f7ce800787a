# An abandoned leadership transfer took effect

- State: fixed
- Found by: an independent model tester
- Test: `RequestOutcomeTest.transferWithOrderInFlightHasUnknownOutcome`, `RecoveryTest.stopsWhenWriteFails`

## Symptom

A transfer failed with `ABANDONED`. Its paused successor resumed, and deposed the leader.

## Cause

`TimeoutNow` had been sent, and is valid for the whole term.

## Fix

A timeout after that message is `OUTCOME_UNKNOWN`. So is a `takeSnapshot` that a stop interrupts, because its file may be
published. An expiry time in the message would have relied on clocks.
