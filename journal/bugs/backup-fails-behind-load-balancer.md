# `fleet backup` fails unless its first connection reaches the leader

- State: fixed
- Found by: an independent model tester
- Test: `CoordinatorFaultIT.followerStreamsBackupAndDownloadsThatExceedItsHeap`

## Symptom

Through a load balancer or one URL, every retry got 503 from the same follower.

## Cause

A follower did not forward that request, since it would have buffered the backup.

## Fix

It streams the backup like any other response.
