# A full restore discarded the newest backup if its disk was slow

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../restore.md)

## Symptom

The newest backup ran first, on a disk whose syncs took 1.5 s. The two older backups elected a leader, and its writes were truncated.

## Cause

Its refusals waited for the syncs of the new terms, and the older nodes took one election timeout of silence for consent.

## Fix

While it knows no leader, a trusted node announces the end of its log at each heartbeat interval, without waiting for its disk.
A newer log restarts the receiver's election timer. The announcement is a pre-vote request with `leadershipTransfer`, which no release had sent.

The first version sent ordinary pre-vote requests. Their responses spread a candidate's term ahead of its vote requests,
and a second leader followed the first in 32 of 300 simulated restores, instead of 1. An announcement now gets no response, and changes no term.

A node that is paused or cut off is still [not heard](late-newest-backup-is-discarded.md).
