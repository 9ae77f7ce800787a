# In a full restore, an only voter discarded the newer backup of its learner

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../restore.md)

## Symptom

Learner B was trusted on the newest backup, and then the only voter A on an older one. A led, without the newer writes.

## Cause

No other node could lead a voter set of one, so B neither campaigned nor announced its log.

## Fix

A trusted learner may lead such a set until it first knows a leader. It needs the voter's vote, and retires after its first commit.
The restriction guards against old copies, which the operator accepts with a trusted start.
