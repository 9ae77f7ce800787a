# The documented restore could discard the newest backup

- State: fixed
- Found by: an independent model tester
- Test: `RestoredMajorityTest.newestRunningBackupWinsIfAllVotersAreTrusted`

## Symptom

With three trusted backups, the two older ones elected a leader. The newest stopped, with an error that said to empty its directory.

## Cause

A trusted majority elected a leader although a running voter refused it for its older log.

## Fix

The pre-vote of a trusted node waits for every voter until its timeout, and fails if one refuses. That costs one election timeout if a voter is down.
A backup that starts after the election is still lost; see [trusted-undetected-copy-loses-writes](trusted-undetected-copy-loses-writes.md).

At first only the manual changed, to trust exactly a bare majority. That needed the operator to know the newest backup.
