# Restoring one node made the two running voters lost

- State: fixed
- Found by: an independent model tester
- Test: None; the code is [deleted](../restore.md)

## Symptom

A group was restored from an older backup, and later restarted. One node was then restored from a newer backup of the abandoned history.
The two intact voters became lost, and the group served nothing until an operator trusted them.

## Cause

Stamps grow with the commit index, which a full restore lowers. The newer backup remembered higher stamps of its peers, who took its echoes as proof of a rollback.

## Fix

A gap of 2^20 terms shows that a trusted start lies between two nodes. An echo from behind such a gap proves nothing.
The node that crosses the gap drops the stamps that it remembers, as a trusted node does.

A code review suspected that the dropped stamps let a rolled-back voter elect a trusted node that lacks a committed entry.
They do not: that voter starts unconfirmed, so the election needs the larger quorum, which has a voter with the entry.
`RollbackAfterTrustedStartTest` passes with and without this fix, and fails if every voter counts as confirmed.
