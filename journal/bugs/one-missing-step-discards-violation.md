# One missing step discarded a violation that earlier steps proved

- State: fixed
- Found by: an independent model tester
- Test: `IncarnationEndTest.keepsAViolationThatPrecedesAMissingStep`

## Symptom

A stale read passed once a later heartbeat was dropped.

## Cause

The first skipped step ended the ordered pass, and its result was dropped.

## Fix

The pass continues. The first violation before the gap is kept, as is every read that misses an earlier reply. A repeated or
absent step still means no order.
