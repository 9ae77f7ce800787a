# A repeated upload was acknowledged with one copy of its file

- State: fixed
- Found by: an independent model tester
- Test: `ReplicatedDatabaseTest.repeatedUploadReachesMajorityAgain`, `repeatedTransactionPushesItsFileAgain`

## Symptom

An upload reached the leader and one follower, and ended before its row. That follower returned with an empty disk, and became ready.
The repeated upload was acknowledged although only the leader had the file. Stopping the leader then made the file unreadable.

## Cause

The leader remembered each push for 1,000 versions, and skipped another push of the same content. An empty follower fetches only named files.

## Fix

Every upload pushes its file, and the record of that push serves only the one transaction that follows.

A disk can still be replaced between a push and its own transaction. The member then lacks the file until its next synchronization, 2 s later.
