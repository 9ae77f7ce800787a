# A run with several groups and snapshots of 2 GiB reaches the event limit

- State: fixed
- Found by: an independent model tester
- Test: `IdleTimeoutTest`

## Symptom

One of 4,537 default runs on `raft` with two to four groups was inconclusive: "the run reached its limit of 13184399 events". So its campaign exited with status 3.
With `--snapshot-bytes 1MB` it passes, after 1,259,707 events. The build before the check of leftover files reaches the same limit.

## Cause

Two steps `snapshot: all` each waited for 11,509 s of virtual time, while every group sent heartbeats. They waited for running nodes that had no replica of the group.
A step's timeout allows for writing a whole snapshot in each group, and nothing ended it earlier. A catch-up, a voter change and a stop had the same wait.

The first guess was wrong: the writes of a group that is created during a fault time out after 1.6 s.

## Fix

Such a wait also ends once no node has made a storage call or sent a possible chunk for 300 election timeouts. No verdict depends on it.
The run now passes after 212,100 events. Scaling the event limit by the groups would have kept the 13 million.
