# Reusing an array changed committed entries

- State: fixed
- Found by: an independent model tester
- Test: `RequestOutcomeTest.callerMayReuseCommandArray`

## Symptom

A caller refilled one buffer after each completed proposal. A lagging follower stored the last value 24 times.

## Cause

The log kept the caller's array, and encoded it for each peer later. Only the package's Javadoc said so.

## Fix

Commands and queries are copied on the calling thread. The state machine gets a copy of each payload, and its results are copied.
The state machine of all library tests overwrites its payload. The cost is two copies of each command on the leader, and one on a
follower.
