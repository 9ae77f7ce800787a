# A follower holds one copy of each forwarded response

- State: fixed
- Found by: an independent model tester
- Test: `CoordinatorFaultIT.followerStreamsBackupAndDownloadsThatExceedItsHeap`

## Symptom

Sixty downloads of a jar of 58 MiB ended a follower with `OutOfMemoryError`.

## Cause

It read each response of the leader into an array, and limited only the number of requests.

## Fix

It streams each response at the speed of its client, with an idle timeout. If the leader fails in the middle, it closes the connection, so that no client takes a part for the whole.
