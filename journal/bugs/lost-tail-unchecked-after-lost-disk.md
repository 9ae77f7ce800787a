# Promises in a lost tail went unchecked after a node's first lost disk

- State: fixed
- Found by: a code review
- Test: `CausalPromiseTest.rejectsALostEntryOfALaterDisk`, `CausalPromiseTest.rejectsALostVoteOfALaterDisk`

## Symptom

A node lost an entry or a vote whose promise only a peer had recorded, and the trace passed. One earlier start on a replaced disk was enough,
or one of unknown origin, as in a trace that begins at a later incarnation.

## Cause

A delayed message may come from the earlier disk, so `LostTailRules` ignored all later recoveries of that node.

## Fix

A promise belongs to the current disk if a chain of messages leads from the start on that disk to the entry's creation, or to the candidate's
first durable vote of that term. A node's own vote request answers no event, so it can still come from either disk.
