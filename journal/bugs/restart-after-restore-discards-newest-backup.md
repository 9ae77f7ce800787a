# A plain start right after a full restore discarded the newest backup

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../restore.md)

## Symptom

Four trusted backups reported `confirmed`, and were restarted without options before their election. The three older ones then elected a leader.

## Cause

The rule that protects the newest log held only in the process that was started as trusted.

## Fix

A trusted start saves a term far above that of the last entry. The rule now holds for every node with such a term, until it knows a leader.
No stored format changes. [Two cases](restarted-newest-backup-is-discarded.md) were fixed later.
