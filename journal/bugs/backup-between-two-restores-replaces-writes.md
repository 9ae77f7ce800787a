# One node's copy from between two full restores replaced acknowledged writes

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../restore.md)

## Symptom

A group was restored twice from one backup. One node then returned on a directory from between the restores, while the others restarted.
In half of all cases it was elected, and the writes since the second restore vanished without an error.

## Cause

Each restore added a random amount to the backup's term, so the later one could get the lower term. The abandoned log then looked newer.

## Fix

Nothing on a backup records an earlier restore, so only a clock can order two of them. A trusted node now raises its term to a value
that grows with the wall clock. It does so at its start too: nodes that were trusted one by one, and then started normally, had skipped no term at all.

The order is wrong if the clock at the later restore is not some seconds ahead of the clock at the earlier one.
Terms now have 15 digits after a trusted start, and a trusted node that joins a running leader causes an election.

A branch id in messages was considered. It shows that two histories differ, but not which one to keep.
Microseconds as terms were rejected, because a member of release 0.3.0 shifts its term into its stamp version.
