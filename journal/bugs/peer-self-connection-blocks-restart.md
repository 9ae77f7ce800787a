# A node connects to itself on a stopped peer's port

- State: fixed
- Found by: an independent model tester
- Test: `PeerConnectionsTest` (the proof of the role `SENDER`)

## Symptom

With ports in the ephemeral range, the peer could not restart: `Address already in use`.

## Cause

The kernel chose the destination as the source port. The node took its own frames for a handshake and for keep-alives.

## Fix

An echoed proof closes the connection. Outgoing sockets have `SO_REUSEADDR`, so that their `TIME_WAIT` does not block a node's bind.
