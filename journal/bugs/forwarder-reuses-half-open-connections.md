# A follower forwarded requests over dead connections

- State: fixed
- Found by: an independent model tester
- Test: `LeaderForwarderTest.idleConnectionIsNotReusedAfterThePeerReconnects`

## Symptom

If a leader's machine lost its power and that node led again later, each idle connection to it would fail one request with status 504.
The pool is a stack, so the oldest would fail at the next peak of traffic.

## Cause

Idle connections of `LeaderConnections` had neither a keep-alive nor a lifetime.

## Fix

A connection is used only while the peer connection under which it was opened lasts. That one has a keep-alive.
