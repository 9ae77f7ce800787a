# A repeated upload was acknowledged with one copy of its file

- State: fixed
- Found by: an independent model tester
- Test: `ReplicatedDatabaseTest.repeatedUploadReachesMajorityAgain`, `repeatedTransactionPushesItsFileAgain`, `fileReachesMajorityIfDiskIsReplacedBeforeItsTransaction`, `startedMemberWaitsForCommandWhoseFileWasPushedBeforeItsStart`

## Symptom

An upload reached the leader and one follower, and ended before its row. That follower returned with an empty disk, and became ready.
The repeated upload was acknowledged although only the leader had the file. Stopping the leader then made the file unreadable.

## Cause

The leader remembered each push for 1,000 versions, and skipped another push of the same content. An empty follower fetches only named files.

## Fix

Every upload pushes its file, and the record of that push serves only the one transaction that follows.

A disk could still be replaced between a push and its own transaction. So a member now asks the leader for a version after each start, and is ready only with the files of that version.
The leader then repeats every earlier push, unless it has proposed the push's command, in which case it answers with that command's version.
Confirming the copies after the commit was rejected: it costs a round trip for each file, and a repeated request would see the row before the confirmation.
