# A learner's newest backup was discarded if it was deposed before its first commit

- State: fixed
- Found by: a code review
- Test: None; the code is [deleted](../restore.md)

## Symptom

Two trusted voters elected a trusted learner. The third voter's trusted start deposed it before it had replicated its log, and its newer writes were lost.

## Cause

A trusted learner was allowed to campaign once, at its start. Its election ended that permission.

## Fix

It campaigns whenever it knows no leader, until it has committed an entry from after the restore.
