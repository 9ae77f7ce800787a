# A plain start of a learner during a full restore discards its newer backup

- State: open
- Found by: a code review
- Test: `RestoredMajorityTest.newestRunningBackupWinsAfterRestartOfItsLearner`

## Symptom

A learner with the newest backup was trusted, and restarted without options before the election. The voters then elected a leader on their older backups.
The manual allows a plain start only after the first read.

## Cause

A learner campaigns and announces its log only in the process that was started as trusted.

## Fix

None was tried. The disk does not record the trust: a learner that only heard the restore's term from a peer stores the same term.
If both campaigned, an untrusted learner could lead a group of one voter, which is unsafe. A fix needs a new field in the stored state.
