# A follower that could not write files stayed healthy

- State: fixed
- Found by: an independent model tester
- Test: `ReplicatedDatabaseTest.followerFailsIfItCannotWritePushedOrFetchedFile`, `interruptedOrWrongPushIsNoFailureOfFollower`

## Symptom

A follower whose file writes failed while its Raft log still grew, as on a disk with no space for a jar, kept running and stayed ready.
The manual says that it exits. With two such followers, every upload failed.

## Cause

Only the leader's own write reported a failure. A follower's write could not tell a failed disk from a broken connection, and reported neither.

## Fix

`HashedFiles` throws a `ContentException` for a failed or wrong source. Any other error of a pushed or fetched file stops the replica.
The test removes the temporary directory; it does not fill a disk.
