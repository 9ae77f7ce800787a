# A target with sockets may claim messages that nobody decodes

- State: fixed
- Found by: an independent model tester
- Test: `SocketInterceptionTest.claimOfMessagesIsRefused`

## Symptom

A target with `sockets=simulated` and the claim level `MESSAGES` or `LOG` loaded, although the rules about messages see only opaque writes.

## Cause

Only the manual stated the highest level.

## Fix

Loading such a target fails. One that sends its consensus messages through the adapter overrides `usesSockets`.
