# The documented restore could discard the newest backup

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../restore.md)

## Symptom

With three trusted backups, the two older ones elected a leader. The newest stopped, with an error that said to empty its directory.

## Cause

A trusted majority elected a leader although a running voter refused it for its older log.

## Fix

The pre-vote of a trusted node lasts until its timeout, and fails if a voter refuses. That costs one election timeout.
A node that was added after the older backups is never asked, so a vote request with a newer log ends the pre-vote too.
A backup that starts after the election is still lost; see [late-newest-backup-is-discarded](late-newest-backup-is-discarded.md).

At first only the manual changed, to trust exactly a bare majority. That needed the operator to know the newest backup.
