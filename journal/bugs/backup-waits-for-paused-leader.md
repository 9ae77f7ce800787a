# `fleet backup` waited ten minutes for a paused coordinator

- State: fixed
- Found by: an independent model tester of operations
- Test: `HttpTransferTest.downloadWaitsLongerOnlyForItsFirstByte`, `backupIsNotRequestedFromCoordinatorThatDoesNotAnswer`

## Symptom

With the leader paused during the download, the command succeeded after 604 s. It also waited if it picked a paused follower.

## Cause

The timeout that allows for the leader's snapshot also applied between two bytes, and to a coordinator that answered nothing.

## Fix

The client first probes `/health` for 15 s. After the first byte, the timeout is 60 s, as for any other transfer.
A coordinator that pauses between the probe and the first byte still costs ten minutes.
