# Idle forwarding connections use up the leader's limit

- State: fixed
- Found by: an independent model tester
- Test: `HttpApiIT.leavesConnectionsOfLeaderFreeAfterForwardedBurst`

## Symptom

After one burst through the followers, the leader refused every new connection.

## Cause

The JDK's client opens a connection for each concurrent request, and light traffic keeps all of them alive.

## Fix

All other nodes together forward at most 256 requests at once, and queue the rest. Clients that need more should follow `Crashpoint-Leader`.
