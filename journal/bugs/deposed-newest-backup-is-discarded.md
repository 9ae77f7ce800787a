# The newest backup was discarded if it was deposed before its first commit

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../restore.md)

## Symptom

The newest backup won the election, and was still sending its snapshot when a third trusted start deposed it. Its disk was slow, and the older two elected a leader.

## Cause

A node [announced its log](slow-disk-discards-newest-backup.md) only until it first knew a leader.

## Fix

It announces its log whenever it knows no leader, until it has committed an entry from after the restore.
