# `SlowReplicasTest` could fail when its JVM was paused

- State: fixed
- Found by: an independent model tester
- Test: `SlowReplicasTest`

## Symptom

With SIGSTOP for up to 2 s, about half of the time, two of its four cases failed: one lost its leader during the set-up, and one found no leader for a minute.

## Cause

The ledger's timeouts used the test's clock, but the Raft library kept the real one. Each pause beyond its election timeout cost an election.

## Fix

The test gives the library a clock that counts the ticks of a thread, and so stops during a pause. Its workload and bounds are unchanged.
With the same pauses, eight of eight cases passed, with at most three new terms. With a fixed request timeout, two cases still fail.
