# A listener on the leader's address got the token

- State: fixed
- Found by: an independent model tester
- Test: `LeaderForwarderTest.listenerThatReplacesLeaderGetsNoTokenAndCannotAnswer`, `HttpConnectionTest.requestProofExpiresWithPeerConnection`

## Symptom

For 3 s after a silent failure of the leader, a follower sent the token to any process at that address. It also passed on that process's answer,
so a client could get 200 for a write that no node had.

## Cause

The peer connection proved the key, but the separate HTTP connection did not.

## Fix

A forwarded request and its response each carry a secret that derives from the peer handshake, and that expires with the peer connection.
A response without its secret becomes 503 if it is a refusal, and otherwise 504. Such a listener still sees the key and the value, since nothing is encrypted.
