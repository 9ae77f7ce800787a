# An unusual snapshot source wrote an unreadable snapshot, or hung the node

- State: fixed
- Found by: a code review
- Test: `RequestOutcomeTest.snapshotOfSourceThatLowersTheLimitIsReadable`, `sourceThatNeverAdvancesStopsTheNode`

## Symptom

A source that lowered the buffer's limit produced blocks of different sizes, which recovery rejects. One that returned 0 because
its next record did not fit was called for ever.

## Cause

The loop that fills a block trusted the limit, and had no end without progress.

## Fix

The limit is restored after each call. A source that makes no progress in 2^20 calls stops the node with a message that names the
cause.
