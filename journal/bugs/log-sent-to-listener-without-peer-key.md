# The leader replicates to a listener that has no `peer-key`

- State: fixed
- Found by: an independent model tester
- Test: `PeerConnectionsTest`, `LeaderForwarderTest`

## Symptom

A process on a stopped node's port sent one frame, and received later writes.

## Cause

Only the connecting end proved the key.

## Fix

In version 2 of the peer protocol, both ends prove it over both challenges, both ids and their own role.
A node of an earlier release cannot, and a fallback would keep the hole. So the upgrade stops all nodes.

For forwarded requests, see [forwarded-request-exposes-token](forwarded-request-exposes-token.md).
