# A leader whose HTTP port is cut off keeps leading

- State: fixed
- Found by: an independent model tester
- Test: `CoordinatorFaultIT.transfersLeadershipIfFollowersCannotReachHttpPort`, `PeerContactsTest`

## Symptom

Both healthy coordinators answered every request with 503, and the fleet stopped.

## Cause

Followers need the HTTP port of their leader, but an election needs only the Raft port.

## Fix

The leader reports to Raft for how long no majority has sent it a batch. Raft's rule for stalled resources transfers the leadership after 8 s, with its back-off. That also covers a wrong certificate or `--port`.
A peer that answers none of the leader's own probes counts as silent too: a second tester cut only the outgoing connections, and every large upload failed.
