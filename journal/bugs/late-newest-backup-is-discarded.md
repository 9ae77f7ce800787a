# A full restore discards the newest backup if that starts after the election

- State: open
- Found by: an independent model tester
- Test: `known-bugs/late-newest-backup-is-discarded/repro`

## Symptom

A and B were restored from older backups and trusted. They elected a leader before C started on the newest backup.
The group served without the writes that only C held. C stops if it knows them to be committed, and otherwise drops them.

## Cause

A and B are a trusted majority of the voters in their backups. No running node has the later writes or voter changes, or any sign of them.

## Fix

None exists while a trusted majority may serve. Until C starts, A and B see exactly what they see if C is destroyed, and then they must serve.
Once they have acknowledged a write, either history lacks one. A longer wait only moves the limit.
Waiting for all known voters would defeat the option, and still miss a voter that was added after the older backups.

The [earlier fix](full-restore-discards-newest-backup.md) covers a newest backup that is running, so the manual says to start it first.
The same argument holds if that node is paused or cut off during the election.
