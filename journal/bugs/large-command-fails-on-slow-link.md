# A command of 16 MiB deposes the leader and never commits on a slow link

- State: fixed
- Found by: an independent model tester
- Test: `PeerReceiverTest.repeatsHeartbeatOnceForEachHalfMebibyteOfLongFrame`

## Symptom

On links of 40 Mbit/s, each such command failed with `OUTCOME_UNKNOWN`, and cost the healthy group its leader.

## Cause

An entry is one message, and `raft-transport` has one connection to a peer. Heartbeats waited behind it for 3.4 s.

## Fix

For each 512 KiB of a frame, the receiver delivers the last small append request again. A transport may duplicate any message, so the protocol is unchanged.
The follower's answers keep the leader in contact. Keep-alive frames repeat nothing, so a leader whose protocol has stopped is still replaced.

A second connection for heartbeats was rejected. They would overtake the entry, and each rejection would make the leader send it again.
Another transport with one ordered connection must do the same, or carry its largest command within an election timeout.
