# A plain start before a restored cluster's first commit discarded the newest backup

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../restore.md)

## Symptom

1. The newest backup was elected, killed before its first commit, and started without options on a slow disk. The older two then elected a leader.
2. With an election timeout of 150 ms, a former only voter was restarted without options, and led alone on its older backup
   (reported as restarted-only-voter-ignores-newest-backup).

## Cause

1. Announcements began only if the log had no entry from after the restore.
2. Only a trusted server delayed its recovery until its port was bound.

## Fix

1. Every node whose term shows a trusted start announces its log, until it knows an entry from after that start to be committed.
   A group that was never trusted sends no announcement, and only a node that waits for a restore's election acts on one.
2. Every server begins its recovery once its port is bound. The two no longer overlap, so a start takes slightly longer.

A [restarted learner](restarted-learner-backup-is-discarded.md) is not covered.
