# A node without a segment and with a damaged index starts from its snapshot

- State: fixed
- Found by: an independent model tester
- Test: `LastBatchRecoveryTest.stopsOnMissingSegmentAndDamagedIndex`

## Symptom

An only voter lost its only segment, and its `acknowledged-index` was unreadable. It started, without the writes after its snapshot.

## Cause

Recovery took the missing segment for an interrupted reset, and the index for a torn write.

## Fix

No crash leaves both, because a reset replaces the index atomically before it deletes a segment. The node stops, unless it starts as restored.
