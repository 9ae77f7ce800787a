# A follower answers 507 from its stale copy, after a delete has made room

- State: fixed
- Found by: an independent model tester
- Test: `FullStoreIT`

## Symptom

A client deleted a key from a full store, and repeated its put at the same follower. It got 507, although the leader accepted the put.

## Cause

Each node checked the size of its own state machine before it forwarded a put.

## Fix

A node whose copy is full first makes a linearizable read. That fails on a follower, which forwards the put. The leader checks again after the read.
