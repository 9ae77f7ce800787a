# Each interrupted `fleet backup` left a partial copy

- State: fixed
- Found by: an independent model tester
- Test: `AtomicFilesTest`

## Symptom

Three backups that SIGTERM ended left three files `ledger.zip.NUMBER.tmp`, which a complete backup kept.

## Cause

The draft has a random name, and only a `finally` block deleted it.

## Fix

The JVM deletes the draft at its exit. A backup also deletes the drafts of its file that have not changed for an hour, which covers SIGKILL.
A lock on the draft cannot replace that age: the process loses it when it closes any descriptor of the file, as the verification does.
