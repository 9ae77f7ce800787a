# A leader with a degraded link keeps leading, and no write succeeds

- State: fixed
- Found by: an independent model tester
- Test: `PeerReceiverTest.repeatsHeartbeatOnceForEachHalfMebibyteOfLongFrame`

## Symptom

The leader's outgoing links dropped to 20 kB/s. Every write got 504, although the other two voters were healthy. No release has this bug.

## Cause

The first fix for [large commands](large-command-fails-on-slow-link.md) repeated a heartbeat for as long as any byte arrived.

## Fix

A heartbeat is repeated for each 512 KiB, and never by time. A link that is too slow for that starts an election, as before.
