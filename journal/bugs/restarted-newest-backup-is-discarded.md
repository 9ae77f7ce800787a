# A plain start before a restored cluster's first commit can discard the newest backup

- State: open
- Found by: an independent model tester
- Test: `RestoredMajorityTest.newestRunningBackupWinsAfterRestartBeforeItsFirstCommit`

## Symptom

Both cases depart from the server's manual, which allows a plain start only after the first read.

1. The newest backup was elected, killed before its first commit, and started without options on a slow disk. The older two then elected a leader.
2. With an election timeout of 150 ms, a former only voter was restarted without options, and led alone on its older backup.

## Cause

1. Announcements begin only if the log has no entry from after the restore.
2. Only a trusted server delays its recovery until its port is bound.

## Fix

None was tried. Announcements could begin whenever no such entry is committed, and every start could wait for its port.
Both changes would also affect ordinary restarts.
