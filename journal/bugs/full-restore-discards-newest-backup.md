# The documented restore could discard the newest backup

- State: fixed
- Found by: an independent model tester
- Test: `RestoredMajorityTest.bareTrustedMajorityKeepsNewestBackup`, which follows the corrected procedure

## Symptom

With three trusted backups, the two older ones elected a leader. The newest stopped, with an error that said to empty its directory.

## Cause

Any trusted majority can elect a leader, and the manual did not say which voters to trust.

## Fix

The manual says to trust exactly a bare majority that includes the newest backup. The error says to keep a copy.
Trusting more voters still has this result.
