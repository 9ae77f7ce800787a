# Unread damage on a leader excused its followers

- State: fixed
- Found by: an independent tester
- Test: `ClusterRunTest.damageOfTheLeaderExemptsAFollowerOnlyOnceItWasRead`

## Symptom

After `damage_disk` on the leader, a follower's unrelated exception passed.

## Cause

Every receiver of entries from a damaged node counted as damaged, although the sender replicated from memory.

## Fix

Damage spreads only once its node has read or mapped a damaged file, or has restarted. A read of any part of the file counts,
since the checker knows no file format.
