# A declared call that the client lacked was blamed on the server

- State: fixed
- Found by: an independent model tester
- Test: `ClientLevelTest.declaredCallThatTheClientLacksIsAnErrorOfTheAdapter`

## Symptom

With `CLIENT_VOTER_CHANGES` but no `TargetClient.changeVoters`, a run reported `no-progress`. With `LEADERSHIP_TRANSFER` but no
`transferLeadership`, each transfer counted as a completed step, and nothing was transferred.

## Cause

The exception of the default method counted as a failed call.

## Fix

It ends the run as an error that names the method and the capability.
