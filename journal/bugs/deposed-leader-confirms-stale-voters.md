# A deposed leader confirmed outdated voters

- State: fixed
- Found by: an independent model tester
- Test: `RequestOutcomeTest.deposedLeaderDoesNotConfirmItsConfiguration`

## Symptom

A partitioned leader answered a change to A,B,C with success, while the voters were A,B,C,D.

## Cause

A request for the leader's own configuration completed without any message. Learner changes did too.

## Fix

Every membership change commits an entry, even one with an unchanged configuration.
