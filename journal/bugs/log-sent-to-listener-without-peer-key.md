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

A follower forwards a request, which carries the token, only while its peer connection to that address is authenticated.
The HTTP connection itself has no proof, so a listener that takes the address within 3 s of a silent failure can still get the token.
