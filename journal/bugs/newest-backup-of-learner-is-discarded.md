# A full restore discarded the newest backup if its node was a learner

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../restore.md)

## Symptom

Three voters with older backups elected a leader, although a trusted learner with a newer one ran.

## Cause

No candidate asks a learner, and a learner neither campaigned nor announced its log.

## Fix

A trusted learner does both, and retires once it has replicated its log.
Later fixes cover [a group of one voter](only-voter-ignores-newest-backup-of-learner.md) and [a deposed learner](deposed-learner-backup-is-discarded.md).
