# `fleet backup` waited ten minutes for a leader that paused during the download

- State: fixed
- Found by: an independent tester of operations
- Test: `HttpTransferTest.downloadWaitsLongerOnlyForItsFirstByte`

## Symptom

The command succeeded after 604 s. Through a follower, it took about 5 s.

## Cause

The timeout that allows for the leader's snapshot also applied between two bytes.

## Fix

After the first byte, the timeout is 60 s, as for any other transfer. Before it, a paused leader still costs ten minutes.
