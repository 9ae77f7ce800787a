# A pause of the only voter discards its learner's newer backup

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../restore.md)

## Symptom

In a full restore, the learner with the newest backup was elected. The only voter paused for four seconds, and then led alone with its old data.

## Cause

A trusted learner could lead a voter set of one only until it first knew a leader, which included itself.

## Fix

It may lead until it knows an entry from after the restore to be committed.
